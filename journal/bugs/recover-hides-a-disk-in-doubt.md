# Recover went on from a disk in doubt, and said that it had recovered nothing

Found by a tester (a model).

**How it showed.** Of three disks one was behind, one was gone, and one was put back from a backup by `cp -a`, which is a doubt. `recover --accept-data-loss` lost 300 saved writes, and listed no slot.

**Cause.** `Recover` was older than doubts. It filed any majority of once-trusted disks under the slots that lose nothing.

**Fix.** If the majority needs a disk in doubt, the slot is listed, and noted in the map, with those that go on from a minority. Its permit is as before.

**Test.** `TestResumeTakesARiskOnlyIfToldTo` also asks `Recover` about each of its cases, and failed on two. The script then passed.

**What failed.** I first filed such slots as salvaged in the plan itself, and did not run the simulator. It holds that a needless `recover` salvages nothing, and a sound disk can be in doubt, so seed 905772 failed. They are only listed so.

**Cost.** A slot may be listed that has lost nothing.

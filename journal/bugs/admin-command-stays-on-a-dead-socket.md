# `REGRID STATUS` stayed a minute on a dead socket

**Found by** a tester, which was a model, in [the journal](dbsize-behind-a-balancer.md) (row K47).

**How it showed.** A balancer forgot a package's connection, and `REGRID STATUS` was still waiting after 15 s.

**Cause.** Only a first `DBSIZE` counted as silent after 2 s.

**Fix.** So does each long command that changes nothing: `REGRID` with `STATUS`, `HELLO` or `CLAIMED`.

**What no client can mend.** `FLUSHALL` and the verbs that change the cluster keep their minute, by [the earlier argument](dbsize-behind-a-balancer.md). A dead socket looks like a node at work, and they have no id under which a second could run beside the first.

**Left as it was.** A repeat whose socket dies too still has the minute, which `test/known/bugs/repeat-stays-on-a-second-dead-socket.sh` shows.

**Test.** `lost-status` failed before in the packages of all three languages. The script passes.

**Cost.** A status that takes over 2 s is made twice.

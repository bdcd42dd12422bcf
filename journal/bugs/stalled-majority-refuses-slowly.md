# With a majority's disks stalled, each refusal took 0.8 s

Part of row 53. Found by a tester (a model), with `stalled-majority-refuses-slowly`.

**How it showed.** Two disks of three were frozen. For as long as that lasted, the third node took 0.8 s over each `CLUSTERDOWN`, where it promises to refuse at once.

**Cause.** A slot counted as hopeless only if members were not *heard*. A member with a stalled disk is heard, and says in every frame that it can store nothing. Each campaign merely timed out.

**Fix.** `elect.Hopeless` also holds when no majority can promise. It only decides when to refuse, so consensus did not change.

**Test.** `TestANodeRefusesAtOnceWhileAMajoritysDisksAreStalled`, in the simulator, took 800 ms before. The script then passed.

**Cost.** A request that would have outlasted the stall's last moments is refused.

# `REGRID STATUS` stayed a minute on a dead socket

**Found by** a tester, which was a model, in [the journal](dbsize-behind-a-balancer.md) (row K47).

**How it showed.** A balancer forgot a package's connection, and `REGRID STATUS` was still waiting after 15 s.

**Cause.** Only a first `DBSIZE` counted as silent after 2 s.

**Fix.** So does each long command that changes nothing: `REGRID` with `STATUS`, `HELLO` or `CLAIMED`.

**What no client can mend.** `FLUSHALL` and the verbs that change the cluster keep their minute, by [the earlier argument](dbsize-behind-a-balancer.md). A dead socket looks like a node at work, and they have no id under which a second could run beside the first.

**A repeat whose socket died too** still had the minute. Now each silence doubles the 2 s, and `count-lost-twice` failed before in all three languages. A long count can be made five times, and one of over half a minute fails.

**Test.** `lost-status` failed before in the packages of all three languages. The script passes.

**Cost.** A status that takes over 2 s is made twice.

# A script that had been loaded was unknown at other nodes

**Found by** two testers, which were models.

| How it showed | Cause | Fix |
|---|---|---|
| Load at one node, flush at another, load at the first again: `EVALSHA` elsewhere got `NOSCRIPT` in 25 to 28 of 30 rounds | The node answered at once for a script that it had once seen stored | Each load waits for a look at the register that began after it |
| The same, for a second after `regrid upgrade finish` | The node still took the register for unusable | It asks again whether the upgrade is finished |
| At full memory, for as long as that lasted | The register of scripts got `OOM` like any key | It is exempt, as the cluster's map is. It has 4 MiB at most. A full disk still refuses it |

**Cost.** A repeated `SCRIPT LOAD` takes a round trip to the register's owner, and its connection's later commands wait for that. In an outage it is still answered at once.

**Tests.** `TestARepeatedLoadUndoesAFlushElsewhereBeforeItIsAnswered` replaces a test which insisted that a repeated load does not wait. It failed before, as did `TestALoadJustAfterAnUpgradeIsStoredBeforeItIsAnswered`. `TestAScriptThatIsLoadedAtFullMemoryIsKnownToEveryNode` is in `test/e2e`.

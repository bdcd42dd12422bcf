# After a failed write, a restore of any age was no sign

**Found by** a tester, which was a model, in [the fix for false signs after a failed write](failed-write-leaves-a-false-sign.md). 80ced39 did not have it.

**How it showed.** One write of n1 gets `EIO`, and it exits. A backup from 13 s before is written over its data file. It started with only a doubt, and kept its grants.
If n2 had lost its file, the three served the old value with no command. In an upgrade, a plain `resume` through a node of release 4 did the same with n2 merely down. So did a first start that failed after a restore.

**Cause.** The pulse was set back to "never" before the write that renews a lapsed lease, and only a successful sync ended that. It then excused every run record, however old.

**Fix.** Nothing sets the pulse back. That had been needed only because an idle node let its pulse pass the *stored* lease. To reveal a copy, it need only pass the lease under which the *last commit* was made.
So an idle node renews its lease once more, touches the pulse, and leaves both. A copy that lacks a commit has an earlier lease than the pulse, and the node's own failed write leaves the pulse within the stored one. A start touches the pulse only once its own lease is durable.

**What I decided against.** The tester proposed a rewound pulse that names the one lease that it excuses. That lease would have to be in the pulse's modification time, which `cp -a` brings back with a backup of the directory. Its access time is no place either, as a read can set it.

**Cost.** One more block and sync each time that a node falls idle. A false sign, as at 80ced39, if a start fails after a clean stop and before the upgrade is finished, or [after a stall and a failure in a row](false-sign-after-two-stalls.md).

**Tests.** `TestNoFailedWriteExcusesARestore`, of which only the first trigger failed before the fix: the second needed `cp -a`, and I saw it mended by the tester's script; `TestAWriteThatFailsAtAnyTimeAfterTheLastCommitIsNoSign`; `TestAnIdleFileComesToRest`.

# Each clean stop on a full disk gave 1 MiB of the reserve away

**Found by** a tester, which was a model, in my first fix for [the proof on a full XFS](full-xfs-clean-stop-leaves-no-proof.md). It was never released.

**How it showed.** A node ran as an ordinary user on an ext4 that root had filled. Its file shrank with each restart, and after the eighth even `GET` got `CLUSTERDOWN`. On XFS beside a busy writer it shrank by half.

**Cause.** The stop lent an extent to the file system, and could not take it back.

**My wrong guess.** I had seen the risk, and tried eight stops on a full XFS: as root, with no other writer. The room came back each time, and I took that for the rule.

**Fix.** A stop lends nothing. To lend only after a refusal would still have drained the reserve on XFS, and to lend only from a whole reserve would seldom have applied on a full disk.

**Test.** `TestACleanStopReleasesNoRoom` failed before. The tester's script passes.

**Cost.** A node that starts on a full XFS leaves no proof again.

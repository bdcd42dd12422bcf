# An original counted again after its copy had replaced it

**Found by** a tester, which was a model (row 9 of the known bugs).

**How it showed.** A directory is copied to a new machine, which takes its place and helps to save a write. The old machine comes up beside the member that missed the write, and `resume` serves the old value.

**Cause.** Any member that had ever had a grant counted as restarted. The header named another incarnation for it, but so it does after every reboot.

**Fix.** A disk keeps the upper 24 bits of its incarnation, its line, and one with a sign draws new ones. A once-trusted member that the header names in another line does not count, in a takeover or in `rescue`.
The copy was named without its own vote, so every majority with the original has that header. Comparing grants, as was proposed, would have missed an original that has rebooted. Lines alone [missed a clone](cloned-volumes-original-counts-again.md), so both are used.

An original that comes back is caught up and named again. Owners named a member as soon as its catch-up began, which would have ended its being superseded while it still lacked writes. A member waits until it has stored everything, and a takeover does not name a superseded one.

Lines have since given way to [each disk's list of its incarnations](rebooted-original-of-a-clone-counts.md), which also covers what they left.

**What it broke.** CI found that a copied directory of a cluster with one replica never served: it keeps its grants, had a new line, and so had superseded itself. One replica has no lines.

**Cost.** A restart draws 40 fresh bits, and not 64. A refilled disk is named after its catch-up, and so trusted one round later.

**Tests.** `TestASupersededOriginalNeverCountsAgain`, rebooted or not; the search's world "an original", in which a revealed copy no longer counts as a hidden disk; five planted mistakes; `TestACopyOfTheOnlyReplicaServes`.

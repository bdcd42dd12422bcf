# A kill during a start cost the incarnation

**Found by** a tester, which was a model (row 44 of the known bugs).

**How it showed.** A node killed at its first sync came back untrusted, though nothing had rebooted. With another node down, the cluster stayed down.

**Cause.** The run record named the new run before the marker did.

**Fix.** A marker that has vouched first gets the next run as a fifth word, and vouches for either. No commit is made in between. Earlier releases read only four words.

**Test.** `TestAKillDuringAStartCostsNoIncarnation` kills two starts in a row, at each step.

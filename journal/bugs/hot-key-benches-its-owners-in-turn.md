# A hot key benches its owners in turn

**Found by** a tester, which was a model. **It is open.**

**How it shows.** 70 nodes with narrow links forwarded to one key. Its owner was benched for its full link and gave away all its slots, and so did the next. By the tester's account that is behind [the unsteady fan-in](fan-in-is-unsteady-again.md), and release 7 does it too.

**Cause.** `heedComplaints` benches a node whose lateness goes with one slot. Relief spares such a slot, and this does not.

**No fix was tried.**

**Test.** [`hot-key-benches-its-owners-in-turn.sh`](../../test/known/bugs/hot-key-benches-its-owners-in-turn.sh), expected to fail.

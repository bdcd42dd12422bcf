# One broken link at the steward stops all repair

**Found by** a tester, which was a model. **It is open.**

**How it shows.** Of seven nodes, the first and one other could not reach each other, and status said healthy. A dead node's copies were then never rebuilt. Nor were the steward's own, when it got no large packets and stayed behind.

**Cause.** The steward is the first node of the ring that answers an empty pulse. Its survey takes no detour, so it never settles, and no other node takes the task over (`cluster/steward.go`).

**No fix was tried.** The test has only the broken link.

**Test.** [`one-broken-link-stops-all-repair.sh`](../../test/known/bugs/one-broken-link-stops-all-repair.sh), expected to fail.

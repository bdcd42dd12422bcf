# Several large collections in one step unseat their owner

**Found by** a tester, which was a model. **It is open.**

**How it shows.** One `DEL` of six sorted sets, with 840,000 long members together, stalled other keys for up to 12 s. After a restart, a client's transactions on seven such sets unseated each new owner for as long as they went on.

**Cause.** `collection/effort.go` bounds neither a delete of several keys, which goes through every leaf, nor the building of directories in a new owner's first command.

**No fix was tried.** The test has the delete at a restarted owner, with a quarter of the data and of a core. Without the restart, it showed in one run of three.

**Test.** [`large-collections-unseat-their-owner.sh`](../../test/known/bugs/large-collections-unseat-their-owner.sh), expected to fail.

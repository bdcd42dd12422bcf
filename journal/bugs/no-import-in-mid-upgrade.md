# No import works in mid-upgrade (open)

**Found by** a tester, which was a model.

**How it showed.** Before `upgrade finish`, this release's import refuses. That of release 6 wrote the plain keys, and failed at the first lease. A restored key then repeated a version of the lost cluster.

**Cause.** Before the finish, upgraded nodes refuse to restore a lease or a large collection, but take plain keys. Release 6's import raises the floors last, and so never got there.

**Not fixed, and nothing was tried,** for lack of time. To restore, finish the upgrade or take the nodes back.

**Test.** `test/known/bugs/no-import-in-mid-upgrade.sh`.

# Status advised a rolling upgrade from releases that need a full stop

Seen once by a tester, which was a model: in row 56 of the list of known bugs. It had no script.

Status knew only "old" and "new". Releases before 3 cannot link to this one, so its "upgrade one node at a time, and wait in between" waited for ever. Their reports name no protocol, and by that
status now tells them apart, both in the node's note and in the one that the command adds when an old node has answered.

`TestARollingUpgradeIsAdvisedOnlyFromReleasesThatAllowIt` shows it.

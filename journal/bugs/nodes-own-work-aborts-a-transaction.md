# Sound transactions were refused for the node's own work

**Found by** two testers, which were models, in three forms.

| How it showed | What was charged to the transaction |
|---|---|
| `INCR` and `EXISTS`, just after a sorted set of a million members had expired | Deleting that set |
| `INCR` and `PUBLISH`, 11 s after a burst of 70,000 messages | Dropping those, which the refusal then undid, so each try failed |
| 150 scripts that each read 20 undeclared keys | Finding those keys again in each slice |

Each got "exceeded its time limit", which nobody tries again, and which an id keeps for good.

**Cause.** A register has two accounts: work that a command's budget pays for, and work that only lengthens the step. These three used the first, since they call the same code as commands do.

**Fix.** One function moves whatever it runs to the second account, and all three go through it. A bound key's end takes the same path as an expiry.

**Cost.** None to others: the work was done before too. It is still one long step.

**Tests.** `TestTheEndOfALargeKeyIsNotChargedToATransaction`, `TestDroppingOldMessagesIsNotChargedToATransaction` and `TestKeysThatScriptsFindAgainAreNotChargedToTheirTransaction` each got that error before. The three scripts pass.

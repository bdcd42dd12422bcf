# Another user's lane of the same name made a write run twice

**Found by** a tester, which was a model. Two users each had a lane `ack~worker-1`, on keys of their own. One's retry got `IDEXPIRED`, and after a restart of the owner an untrue `NOTAPPLIED`.
Sent again as told, the write ran twice. An id dated ahead also made the other's next new write get `IDEXPIRED`.

**Cause.** The owner's table of lanes went by the name alone, so anyone's id acknowledged a receipt.

**Fix.** From the upgrade's finish on, an id and its receipt carry a hash of the user's name. A receipt is acknowledged or superseded only by its own user's ids.
It is still found by lane and time alone, so a retry may log in as another user. Each shortcut that skips a search now holds only if all the receipts concerned are the sender's.

**Rejected.** Mixing the user into the lane's hash would run such a retry twice. A table keyed by that mixture alone would let a user choose a name that collides, since the hash is no secret.

**What cannot be mended.** On a key that both may write, one user's later receipt still refuses the other's earlier id of that lane with `IDEXPIRED`, unless that has a receipt.
The id may be a late duplicate from a program that has changed its user, whose receipt the later one superseded. Before the finish nothing new can be stored, so lanes are shared until then.

**Cost.** With credentials, 8 bytes in each receipt and forwarded write. The table of lanes may take 16 MiB, up from 12. A hot key that several users write searches its receipts more often. None was timed.

**Tests.** `TestTeamsKeepTheirIDsApartAndARetryMayChangeItsUser` failed before. `TestAnotherUsersLaneAcknowledgesAndOvertakesNothing` fails if the user is dropped.
`TestUsersThatShareLaneNames` is a seeded model, and caught each of three shortcuts when its condition on the user was removed. At first it failed by its own mistake: a repeat moves its sender's lane on too.

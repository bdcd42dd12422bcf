# One user could take all connections, watches, prefixes and scripts

**Found by** a tester, which was a model, in the manual's list of what is not limited. In the script, the other user got the error for each of the four.

**Cause.** Each had one limit for the node, and no count by user.

**Fix.** Whoever has much goes short, and not whoever comes next. By package `share`, a user that has some must leave as much free as it asks for, and a seventh of what it has.

- A connection counts when it logs in. One that has not done so within a second gives way to a new one at a full node, or a user could simply not log in.
- A feed is charged to one of the users who watch it. It passes to another when that one leaves, or has no room for its growth.
- Nothing is refused for a script, so a full cache forgets the oldest of the user who has most. `SCRIPT FLUSH` by a user that may not write all keys forgets only its own.

**Not chosen.** Half for each user, as with turns, would halve a node whose clients all log in as one. Closing the largest user's connections would cut pipelines, which stock clients then repeat.

**Cost.** With credentials, one user gets seven eighths of each limit.

**Left.** Owners do not know users, so their room for watches and followed slots is still shared as it comes. Strangers that keep connecting, and fill all free places within a second, still compete with other new connections. A rate still counts no bytes.

**Tests.** `TestOneUserCannotTakeAllConnections`, `TestAStrangerGivesWayAtAFullNode`, `TestOneUserCannotTakeAllWatches`, `TestOneUserCannotFollowAllPrefixes` and `TestOneUserCannotPushOutAnothersScripts`.

**The tester's script** no longer runs as written. A stock client's subscription at a node's limit now closes its connection, after 3 s, where the script awaits an error. And it takes a confirmation for a success, though that now comes first in any case.
A form of it with a connection for each subscription, which only a pong proves, passes. There the user that hoards has no rate, which is stricter. It got 2 prefixes, 23,898 watches and 72 of 100 connections, and the other team still got one of each, and its script after 4,096 others. At `rate=10`, 11 of 200 `REG.WAIT`s ran.

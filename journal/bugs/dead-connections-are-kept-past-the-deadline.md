# Dead connections were kept past a call's deadline

**Found by** a tester of [the budget for recovery](../recovery-budget.md), which was a model. No release had it.

**How it showed.** Go clients with TLS made a call a second over TCP, and a firewall forgot their connections. New ones passed all the time. Some calls waited 15 or 27 s. If it happened twice, half of the clients had a call fail at 30 s. Release 8 needed 3 to 4 s.

**Cause.** A quiet client may close one silent connection in 12 s. Only a call's choice of a node dialled it again, and the call that had just left it went on to the next dead one. So no node came up, and the call waited for that one's turn. I had written the 12 s down as a cost, and had not followed a call through it.

**Fix.**

- While calls wait on a dead connection and no node is up, the nodes whose connections have ended are probed.
- A reply that has met no queue gives the turn back, over TCP too. The wait only guards a full link.
- A greeting that never ends has a turn of its own, and waits for the other too. A node that had long been frozen could otherwise hold the only one when the connections are lost. I reasoned that out, and did not see it.

The tester tried to evict every call from a dead connection. That gave 8 s for two events, and sends each call again into a link that may be full.

**Open.** If a node falls silent just as all connections are lost, its connection may get the turn. One client of 20 then waited 15 s. The client cannot tell that from a pause of all nodes but by another handshake, which is what filled the link. See `test/known/bugs/lost-connections-wait-for-a-frozen-node.sh`.

**Test.** `TestTheNextDeadConnectionGoesOnceAReplacementHasAnswered` fails without either of the first two parts. The tester's script passes, with 3.3 s at most for one event or two.

# With `single_connection_client`, an interrupted call left its reply for the next

**Found by** a tester, which was a model, from a lead in [the fix for pools](interrupted-call-shifts-replies.md). Stock redis-py has it too.

**How it showed.** Blocking redis-py, with alarms whose handler raises: 8 wrong replies after 2,377 alarms, and none with a pool.

Interrupting a call at each of its steps in turn then showed the same in `Redis.client()`, in pipelines that watch, plain and cluster, and in asyncio's single connection and cluster.
It also showed a lost update. A transaction that was interrupted between its sending and its reading was still in the channel when redis-py sent `UNWATCH`.
That cleared the guards at once, and reading its reply then ran the transaction without them. A program that sent `UNWATCH` behind its `EXEC` on a connection of its own lost them too.

**Cause.** Unread replies were noticed only when a pool handed a connection out.

**Fix.**

- When a client or pipeline of redis-py sends on a connection that still owes replies, it connects anew first.
- `UNWATCH` waits its turn if replies are owed.
- Input that has not been counted yet is owed too, and a `disconnect` that was interrupted is finished. Without those, a second alarm during redis-py's own cleaning up still shifted replies, with a pool too.
- A connection whose greeting is interrupted or cancelled is closed. redis-py kept it, perhaps without its login.

**Not chosen.** To look at every send, whoever sends, would break a program that sends ahead on its own connection, a `PubSub`, and asyncio's greeting.
A subclass of the client would miss one that is made on a wrapped pool. So the connection looks at which class is calling it, and only while replies are owed.

A cancelled task left no reply behind, since it can be cancelled only within the read, and redis-py then disconnects. Go and JavaScript have no such interruptions.

**Test.** `test/clients/python/test_interruptions.py`. All of it failed before. With real alarms at random moments, a third of which repeated every 0.1 ms,
the old package gave 1,252 wrong outcomes in about 9,400 calls, and the new one none in about 22,000.

**Cost.** A new connection after such an interruption.

Three times in those runs, a cluster pipeline [went back to its pool with its guards](alarm-leaves-guards-in-the-pool.md).

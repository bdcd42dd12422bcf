# Waiters took the connections that holders needed to renew

**Found by** a tester, which was a model (row 34 of the known bugs).

**How it showed.** With 300 waiters and go-redis's default pool, 10 of 10 holders lost their leases, and a `GET` took 2.8 s. Now none does, and it takes under 0.1 s.

**Cause.** Each waiter held a pooled connection in `REG.WAIT`.

**Fix.** A client's waits share one subscription, outside the pool. It is only a hint: a waiter reads the key when it rings, every 0.4 s anyway, and every 25 ms until it has given a state. So errors come from ordinary reads, and a user with no right to subscribe is still served.

**In the other clients.** Python had it with a bounded pool. Each of its waiters now has a connection of its own, since its subscriptions come from the pool too. JavaScript polls, and the Go client already subscribed.

**Test.** The suite's `crowd-of-waiters`.

**What I rejected, and got wrong.** Polling everywhere would be one mechanism, but costs 40 reads a second for each idle waiter.

**Cost.** One more connection for a go-redis client while it waits. A Python waiter makes a connection whenever it finds the lease held.

**What is left.** A caller's own `wait` is a blocking command in JavaScript and Python. It holds up that client's other commands, or takes a pooled connection, and so can delay a renewal.

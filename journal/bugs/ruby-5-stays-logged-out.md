# A redis-rb 5 client that connected in an outage never logged in

**Found by** a tester, which was a model, in a review of the fix for [removed passwords](removed-password-still-logs-in.md).

**How it showed.** A client connected to the agent while all nodes were paused. After the outage, each of its calls failed with `NOAUTH`. Release 8's agent passed.

**Cause.** Since that fix, `AUTH` needs a node, and gets `ERR CLUSTERDOWN` without one. The connection stayed open. redis-client 0.22 closes it only after an error of the connection, and logs in only when it connects.

**Fix.** If a connection has no login, and its `AUTH` gets `CLUSTERDOWN` or `TRYAGAIN`, the agent closes it behind the reply. After such a `HELLO` it does so behind the next command for the nodes. A wrong password leaves it open, as with Redis. The tester's other idea, to close the client in `Regrid::Redis`, would not have helped the stock class.

**Cost.** redis-rb finds the connection closed at its next call, which fails with `EOFError`. In the tester's script 1 of 10 calls then failed, in three runs, against all 10 without the fix.

**The first fix closed at once behind `HELLO` too.** go-redis takes a failed one for an old server and goes on with `AUTH`, so its calls got `EOF` or a broken pipe in place of `CLUSTERDOWN`. The suite's `agent/given-id-unconnected` caught that.

**Test.** `TestALoginThatNoNodeJudgedEndsItsConnection` in `internal/session`.

# An alarm left a transaction's guards in the pool

**Found by** the model that [tested alarms](single-connection-shifts-replies.md), three times in 22,000 calls. The next transaction on that connection got a `WatchError`, though it had watched nothing.

**Cause.** A cluster pipeline's `reset` takes an alarm's `OSError` for a lost socket. It disconnects, which would end a real `WATCH`, and gives the connection back. The package's guards outlive a socket.

**Fix.** A transaction's `reset` drops the guards first, and an `EXEC` that is still unread is abandoned with them.

**Not chosen.** To drop them whenever the pool hands a connection out. A program that sends `WATCH` through the client, and then a pipeline, works on one thread with stock Redis. It would run unguarded.

**Test.** `test_an_alarm_as_a_transaction_ends_leaves_no_guard_in_the_pool` failed before.

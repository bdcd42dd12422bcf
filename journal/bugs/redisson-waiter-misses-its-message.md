# A waiter at Redisson's semaphore slept for ever after a restart of its agent

**Found by** a tester, which was a model. By Redisson's source, its latch had the same bug.

**How it showed.** The permit was released while the waiter's agent was down. The waiter never woke, and got no exception.

**Cause.** Redisson subscribes again unseen, and these waits have no timeout. Its locks look again when the holder's time is up.

**Fix.** When a new socket's subscription to a semaphore is confirmed, `RedissonWaiters` hands Redisson a message that wakes all waiters. A false message would leave a latch open and its waiters spinning, so for a latch it first reads whether the key is gone.

**Cost.** One try for each waiter, and one short connection for each latch, after each lost socket.

**Test.** `lostMessages` in `test/clients/java/src/RedissonOutages.java` timed out with the old jar. The tester's script passes.

# Redisson's own timers made up results and sent writes twice

**Found by** a tester, which was a model, with the jar's set-up. Reading Redisson 4.9's `RedisExecutor` found the last two cases below.

**How it showed.**

- In an outage of 4.5 s, `poll(1 s)` gave null, and the pop then took a job for nobody.
- In one of 4 s, `RTransaction.commit()` charged 5 twice, with no error.
- After a kill of the agent, one `takeLastAndOfferFirstTo` moved two jobs.
- A commit whose connection broke was sent again too.
- An object's own options, such as `retryAttempts(3)` and a short timeout, also went round the jar's.

**Cause.** The jar set Redisson's general timeout and retries, but Redisson has others. A blocking command has a timer that ends it with "empty" 3 s after its wait. Transactions, batches and objects bring their own settings. And a new socket repeats a blocking command, whatever the settings say.

**Fix.** One rule in `RedissonGate`. Redisson starts every timer for a reply when it hears that the request is written, and cannot cancel a write that is marked as under way. So the gate marks it, and reports it written only once it has its outcome. The gate times the agent's silence, adding a pop's wait, and closes the socket at the end. When a socket closes, it fails all that is owed with an exception that Redisson does not retry.

**What I rejected, without building it.** The tester's fixes, one for each case. Failing the pop just before Redisson's timer would have been right, but the caller would not hear of a job that the agent delivers a second later. Options for transactions in the jar would help only those who use them.

**Cost.** A call's own timeout, shorter or longer, no longer applies once it has been sent. `take()` throws when the agent restarts, where it used to go on waiting. A timeout closes its socket.

**Tests.** `test/clients/java/src/RedissonOutages.java`. Six of its cases failed with the old jar for these causes. The slow commit at first passed with it: the stall was used up before the `EXEC` was sent. It now starts at `EXEC`, and left 10. The tester's three scripts pass.

**The other libraries.** Jedis, Lettuce and Spring give a blocking move's reply after a stall of 6 s, and send it once though its reply is lost (`PopOutages.java`). They needed no change.

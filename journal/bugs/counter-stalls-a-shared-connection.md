# A counter and a write of one hash stalled a shared connection

**Found by** a tester, which was a model. Release 8 was right.

**How it showed.** A stock ioredis connection carried `HINCRBY` and `HSET` of one hash for each request. Each pair took a commit, so the queue grew without bound, and calls on other keys waited for seconds behind it.

**Cause.** A counter's reply [counted as a read](stock-client-deletes-unread-keys.md), for which the `HSET` waited.

**Fix.** A counter's write has no role. It is sent for its effect, and its reply is no data that a later write could lose.

**Cost.** A stock program that reads by `INCRBY k 0`, and deletes behind that, is not protected. With `GET` it is.

**Test.** `TestAWriteThatWaitsForAReadHoldsUpNoOtherSlotAndNoCounter` has such pairs.

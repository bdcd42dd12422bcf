# ioredis's `commandTimeout` failed writes that then took effect

**Found by** a tester, which was a model (row 28 of the known bugs).

**Cause.** ioredis timed each command, and the package each batch, at 0.9 of the time. A batch always got one attempt, even after its time, so ioredis's timer could come first, with no id.

**Fix.** The connector takes both of ioredis's timers out of the client's final options, and keeps the time itself. Each command is stamped as it comes, and shares a batch only with those that came within a tenth of the timeout.
Nothing is first sent after its deadline, in Python either. Commands that wait in ioredis's offline queue still time out, by flushing that queue, which holds nothing that was sent.

A deadline strictly from arrival would fail the tail of every long pipeline, which `socketTimeout` and `socket_timeout` do not. So only `commandTimeout` and go-redis count that way, as they do without the package.

**Left.** `commandTimeoutIncludesOfflineQueue` has no effect, so a `Cluster` that has never connected keeps its commands waiting, as it does by default.

**Test.** The case `hiccup`. With the silence ending at 1.25 times the timeout it failed only for the old `Cluster`; at 7/6, inside the second batch's attempt, for both. Also `test_nothing_is_first_sent_after_its_deadline`.

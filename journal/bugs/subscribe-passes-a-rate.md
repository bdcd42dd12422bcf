# Subscribing passed a user's rate, and wrote

**Found by** a tester, which was a model.

**How it showed.** A user with `rate=10` that could only read subscribed to 2,000 new channels a second. Each is a replicated key for a minute. After 14 s another user's `SET` got `OOM`.

**Cause.** `SUBSCRIBE` counted toward no rate. That was from before channels, when it wrote nothing.

**Fix.** Each name of `SUBSCRIBE`, `SSUBSCRIBE` and `PSUBSCRIBE` counts, as each key of `MGET` does: the first must be within the rate, and the rest are owed.

A stock library that restores its subscriptions does not ask again after a refusal. At other limits it is therefore closed. That would not do here: with more subscriptions than a second's worth, each in a command of its own, it would start from the first for ever. So such a connection waits until the rate allows its command.

**Cost.** After a user with a rate has restored many subscriptions at a node, its other commands there are refused until those are paid for.

**Test.** `TestEachNameOfASubscriptionCountsTowardItsUsersRate`, which failed before.

# Subscribing passed a user's rate, and wrote

**Found by** a tester, which was a model.

**How it showed.** A user with `rate=10` that could only read subscribed to 2,000 new channels a second. Each is a replicated key for a minute. After 14 s another user's `SET` got `OOM`.

**Cause.** `SUBSCRIBE` counted toward no rate. That was from before channels, when it wrote nothing.

**Fix.** Each channel of `SUBSCRIBE` and `SSUBSCRIBE` counts, as each key of `MGET` does: the first must be within the rate, and the rest are owed.

A stock library that restores its subscriptions does not ask again after a refusal. At other limits it is therefore closed. That would not do here: with more subscriptions than a second's worth, each in a command of its own, it would start from the first for ever. So such a connection waits until the rate allows its command.

**Cost.** After a user with a rate has restored many subscriptions at a node, its other commands there are refused until those are paid for.

**Test.** `TestEachChannelOfASubscriptionCountsTowardItsUsersRate`. Its first form, on keys, failed before.

## The first fix counted keys too

A tester of it, a model, had the Python package watch 2,500 keys under `rate=500`, and killed its node. It heard nothing for 30 s. A package restores by commands of 1,023 names. The first put the user in debt, and the second was refused, which the package takes for a node without room. So it started over at the next, for ever.

Only channels count now, since only they write. `TestSubscriptionsToKeysCountTowardNoRate` got `TRYAGAIN` before.

**What is left.** By reading, the same loop awaits a package with more channels than its user's rate allows in a second or two. The manual says to set the rate above that. To let resumed channels go free would let anyone make channels by claiming to resume them; left to try is to charge those afterwards, if they turn out to have a gap.

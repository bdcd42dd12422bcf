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

## What is left

The same loop awaits channels, and release 8 did not have it. I first wrote that a rate above one subscriber's channels would do. A third tester, a model, showed that this was wrong: under `rate=1200`, of six Python subscribers with 1,100 channels each, none or one heard a message in the 30 s after their node's death. Release 8 took 1.2 s. Their first commands keep the user in debt, so each second command is refused. With `rate=7000`, which is above their sum, all six heard it after 0.4 s. The manual now says so. The test is `rate-keeps-subscribers-from-returning`.

- **Tried: let regrid's own clients wait too**, as stock ones do. The six then took 2.0 to 2.8 s. But of twenty only three returned, and one with 5,000 channels under `rate=500` did not. A package takes a node that waits for a silent one, so the error also blamed the nodes, and no longer the rate. It was not kept.
- **Rejected: let the rest of a restore run on credit.** Ten connections could then make 65,536 channels each under `rate=10`, which is the first bug again.
- **Rejected: let resumed channels go free.** Anyone could make channels by claiming to resume them.
- **Left to try:** charge only for a channel that the subscription really makes, once its owner has said so.

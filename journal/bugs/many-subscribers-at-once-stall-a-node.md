# Many new subscribers stalled a node

**Found by** a tester, which was a model. 300 connections each subscribed to 10,000 keys, and another client's `GET` waited 3.3 to 4.3 s. With prefixes it waited 8 s, and the process took 407 MiB of 256.

**Cause.** A worker joined all keys of a command in one visit, each under the hub's lock. Patterns counted as memory only once they were confirmed.

**Fix.** A visit joins 256, and the rest wait behind other connections' commands. The hub's own goroutine does the leaving beyond that many. A command's memory counts from its start.

**Tests.** `TestALargeSubscribeTakesSeveralVisits` and `TestSubscriptionsCountAsHeldBeforeTheyAreConfirmed`. In the script the longest `GET` now takes 0.2 s, and 0.35 s with prefixes, within 119 MiB.

**Beside it,** by reading and with no test: a prefix that became ready in the middle of a visit could wake no one, which left its `PSUBSCRIBE` unanswered. News that is passed over now asks for another visit.

**Cost.** A large `SUBSCRIBE` takes longer on a busy node. Connections whose subscriptions do not fit are closed before their confirmation.

# With replies of over a second, the packages' subscribers got errors and no states

**Found by** a tester, which was a model, by reading. It reproduced in all three packages. The Go client measures the trip, and passed.

**Cause.** A subscriber gave each node one second for each reply, and then went to the next, which was as slow. Commands had [lost that fault](slow-replies-fail-at-default-timeout.md), but subscribers had not.

**Fix.** The same rule, by the same code: a silent node is left only for one that answers. The connection that answered then takes the subscriptions. A node is heard out for up to 4 s, and until half a second before the timeout, which the next node gets.
`HELLO` goes with the first `SUBSCRIBE`, so that subscribing anew takes two trips, and fits the default timeout at 2 s each.

**Rejected.** Measuring the trip, as the Go client does, needs a patient first try, and a patience that grows in an outage keeps a client at a frozen node after it.

**Cost.** Each further frozen node that a subscriber tries takes 2 s, where it took 1 s. While all nodes are silent, a blocking `get_message` can outlast its own timeout by 4 s, where it was 1 s.

**Test.** The case `slow-states`. By hand, redis-py at the default timeout had no error in 25 s, with replies of 1.2 s and of 2 s, from the start or from later on.

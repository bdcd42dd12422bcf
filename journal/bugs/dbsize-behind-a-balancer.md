# Behind a balancer, `DBSIZE` stays on a frozen node for a minute

**Found by** a tester, which was a model, by reading. **Open.** It reproduced in JavaScript; the other packages have the same code. No answer is wrong. In go-redis, `ReadTimeout` ends it.

**Cause.** A node may take a minute over `DBSIZE`, as long as it [answers on a second connection](dbsize-holds-client-on-frozen-node.md). A balancer leads that to a healthy node.

**Considered, and not built.**

- Comparing `CLUSTER MYID` on the two connections shows that the second proves nothing, but not whether the first is frozen. Leaving then would start every long count behind a balancer anew, again and again, and turn a slow `FLUSHALL` into `UNKNOWN`.
- The other node could tell, but `CLUSTER NODES` has no health, and users may lack the right to it.
- Counting on both connections would work for `DBSIZE`, at twice the work, with a third connection and a reader for two sockets in each language.
- At an address that is not its node's listed one, a first `DBSIZE` could get the ordinary timeout, and a second the minute. Every long count behind a balancer or a host name would then be made twice.

**Test.** `test/known/bugs/dbsize-behind-a-balancer.sh`.

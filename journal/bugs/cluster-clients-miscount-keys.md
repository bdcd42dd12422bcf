# Stock cluster clients got no keys, with no error

**Found by** a tester, which was a model. It was [a stated limit](cluster-clients-find-no-keys.md).

**How it showed.** Of 300 keys, an ioredis with one broken connection listed and counted none. A redis-py counted none after a failure, if another had just counted.

**Cause.** A cluster port answered with nothing unless it could show that the client had asked no client port. It mostly cannot.

**Fix.** The burden is turned round.

| At a cluster port | Now |
|---|---|
| `SCAN` | Lists every key. |
| `DBSIZE` | An error, unless the library's own call sums all nodes of a list, and a client port has just counted for such a library. That is go-redis and Lettuce, whose sources I read, and `redis-cli --cluster`. Only go-redis was run. |

The refusals of old lists, and the closing of connections to a former counter, are gone.

**Why no scan keeps each key once.** No byte of a connection says which other connections are the same client's. The best evidence is a like scan from the same host just before, and two programs or two goroutines give that too.
A wrong guess loses every key, while `SCAN` allows repeats. A count has no safe answer but an error, so there the evidence is used.

**Tests.** `TestClusterPortListsEveryKey` and `TestClusterPortCountsNothingOnlyAsPartOfASum` failed before. The script's modes `broken` and `redis-py` pass. `tag` passes only since its count is refused: its scan still repeats.

**What is left.**

- `MODE=off` still counts 900. Without cluster ports, [no node can tell](../cluster-port.md#why-one-port-cannot-do) a cluster client from a plain one. Status names that state.
- A plain go-redis or Lettuce that is pointed at a cluster port by hand gets 0 if another has counted within 2 s.

**Cost.** A stock cluster client's scan does the work once for each node, and gives as many repeats. Sums of `DBSIZE` in ioredis, node-redis and redis-py get an error, also where they were right.

Since then [the 0 has gone](goredis-lone-dbsize-is-zero.md), and a fix for [sums without cluster ports](sums-repeat-keys-without-cluster-ports.md) has been tried.

# A read that was sent again saw its connection's later write

Part of row 3: mended in work that CI had refused, and brought over. Found by a model, by reading. [order.md](../order.md) has the whole story.

**How it showed.** A write reached only its owner's disk, and ended as `UNKNOWN` at the next owner. A read that was pipelined before it was sent again to a third, and saw it.

**Cause.** The router took an owner's word that a write had not run as final. It is not, since owners serve before their sweep is chosen.

**Fix.** A request that ends, and may have run, bars the earlier ones of its connection and key from being sent again (`forward/order.go`).

**Test.** `TestAResentReadDoesNotSeeALaterWriteThatWasGivenUp`, which fails at 80ced39, and a planted mistake. The simulator now checks order over all links.

**Cost.** A failover can turn such a read into an error.

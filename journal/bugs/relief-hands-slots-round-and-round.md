# Relief hands slots round and round

**Found by** a tester, which was a model. **It is open.**

**How it shows.** Equal nodes were all nearly full, with no fault. Thousands of slots went back and forth for as long as the load lasted. [A thousand nodes did so too](../fleet-on-machines.md).

**Cause.** The node that is slowest by a hair collects the whole queue, so the others count as having time to spare. It gives a quarter of its slots however small its excess is, which overloads a taker (`rebalance/burden.go`, `relief.go`).

**No fix was tried.** A node could stay strained for its whole rest.

**Test.** [`relief-hands-slots-round-and-round.sh`](../../test/known/bugs/relief-hands-slots-round-and-round.sh), expected to fail.

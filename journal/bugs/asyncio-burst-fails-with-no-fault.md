# The asyncio package fails a burst of calls, and never recovers from an outage

**Found by** a tester, which was a model. **It is open.**

**How it shows.** One `gather` of 6,000 `INCR`s took over half a minute, and most failed. The stock client takes 3 s. At 700 calls a second, nearly all still failed half a minute after an outage of 8 s.

**Cause.** Each waiting call has a pooled connection that searches for a node by itself, with timeouts by the wall clock (`_link.py`, `_nonblocking.py`). Thousands of them fill the event loop, so a sound node seems silent, and each silence dials anew.

**No fix was tried.** The test has only the burst.

**Test.** [`asyncio-burst-fails-with-no-fault.sh`](../../test/known/bugs/asyncio-burst-fails-with-no-fault.sh), expected to fail.

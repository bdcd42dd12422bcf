# A refused `WATCH` aborts the next transaction on a pooled connection

**Found by** a tester, which was a model. **Open.** A stock redis-py's `WATCH` got `CLUSTERDOWN`. After the outage, an unrelated pipeline on that connection got `EXECABORT`.

**Cause.** A refused `WATCH` fails the next `EXEC`, since some clients never look at its reply. redis-py sends neither `EXEC` nor `UNWATCH` after the error, and returns the connection to its pool.

**Considered, and not built.** To forget the refusal once it has been sent would let a client that ignores it run its transaction unguarded. Both send `WATCH`, a read, `MULTI` and `EXEC`, so only the library's name could tell them apart.

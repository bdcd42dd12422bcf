# A refused `WATCH` aborts the next transaction on a pooled connection

**Found by** a tester, which was a model. **It is fixed for outages, overload and rates, and a limit for a `WATCH` that is wrong in itself.** A stock redis-py's `WATCH` got `CLUSTERDOWN`. After the outage, an unrelated pipeline on that connection got `EXECABORT`.

**Cause.** A refused `WATCH` fails the next `EXEC`, since some clients never look at its reply. redis-py sends neither `EXEC` nor `UNWATCH` after the error, and returns the connection to its pool.

**Considered, and not built.** To forget the refusal once it has been sent would let a client that ignores it run its transaction unguarded. Both send `WATCH`, a read, `MULTI` and `EXEC`, so only the library's name could tell them apart.

**While the `WATCH` gets an error, no fix is possible, even by the name,** while no `EXEC` may run without the `WATCH` that its caller asked for. redis-py notes that it is watching only after a success, so after the error it sends no `UNWATCH`.
In one run the caller gives up, and another sends `MULTI`, `INCR` and `EXEC`. In a second the caller catches the error, and sends those itself. The node gets the same bytes, and must refuse the second. To close the connection would let both run on a new one.
`EXECABORT` changes nothing and comes once. The package sees the return to the pool, and is not affected.

## The proof assumed too much

A reviewer, which was a model, saw that the `WATCH` need not get an error. Its `OK` promises only that `EXEC` will not run after a change, and a node keeps that by aborting the `EXEC`.
redis-py then knows that it is watching, and sends `UNWATCH` when its caller gives up.

**Fix.** A `WATCH` that is within the rules, and that admission or the owner refuses, gets `OK` (`failWatch`, `takeStamps`). One with keys of two slots, or without the right, still gets its error: its program must be changed, and should be told.

**Cost.** The caller learns of the outage one command later, and the refusal is counted as an `EXECABORT`.

**Test.** `TestAnyRefusedWatchFailsTheExec`, which expected the error before. The `EXEC` is checked as it was.

An older tester's script, `failed-watch-gives-nil`, can no longer run, since it insists that the `WATCH` fails. Its `EXEC` still gets `EXECABORT`.

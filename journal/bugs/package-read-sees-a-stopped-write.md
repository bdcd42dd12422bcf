# A pipelined read saw a later write of two keys

**Found by** a tester, which was a model, by reading 4eaafd3d.

**How it showed.** A read's id got `OOM`. The `MSET` behind it was in doubt, and a write of its other key had succeeded. The read was asked again, and gave the `MSET`'s value.

**Cause.** `keepOrder` left a write that it had just stopped out of those in doubt.

**Fix.** It counts every write in doubt. It also reopens reads before it stops calls, since a read's plain reply may now come beside later writes.

**Test.** `read-before-a-stop` fails with the packages of 4eaafd3d in all three languages.

**Cost.** Such a read gets `TRYAGAIN`.

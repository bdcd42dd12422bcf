# A copy leaves out a sorted set that fits

**Found by** a tester, which was a model (row N57). A sorted set of 19 MB was named as over 64 MiB.

**Cause.** `MEMORY USAGE` samples from the lowest score, and those members were the long ones.

**Fix.** Every member is measured. The length is asked first, so that a collection of over eight million members is never walked.

**Cost.** One more round trip for each 500 keys, and the source walks each collection twice.

**Test.** `TestACopyTakesASortedSetWhoseLowestMembersAreLong` failed before. The script passes.

**Beside it.** The same report saw Redis 6.2 and 7.2 refuse the copy's `MULTI` when over their limit, with advice to repeat the command. The error now says to raise `maxmemory`. That path has no test, and I have not run it.

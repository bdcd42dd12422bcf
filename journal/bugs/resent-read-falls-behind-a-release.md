# A resent read falls behind its pipeline's release

**Found by** a tester, which was a model. f835d525 does the same. **It breaks no promise,** since order is promised for each key, and no fix was tried.

**How it shows.** One pipeline sends `GET` of a bound key, and then `LEASE.RELEASE`. If the owner dies before it replies, the `GET` gives nil, in 3 runs of 3.

**Cause.** The release was chosen, and the read is sent again to the next owner. The node that resends it does not know that the key is bound.

# The peak collapses at 600,000 a second on three cores a node

**Found by** a model that measured release 8. **It is open.**

**How it shows.** In three runs of `regrid bench peak --creds creds --registers 6000000 --warmup 5s --duration 30s --cores-per-node 3 --workers 16 --rate 600000`, 0.9 to 1.5 million calls failed, with a median wait of 3 to 7 s.

**Cause.** Not traced. The generator took half as much CPU again for each call, and lagged by 9 to 11 s, so the cause may be its own.

**No fix was tried.** It has no test, since it takes 31 cores. It was last measured at release 8.

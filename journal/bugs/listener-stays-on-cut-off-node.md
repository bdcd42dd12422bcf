# A subscriber without the right to `EXISTS` stayed on a cut-off node

**Found by** a tester, which was a model (row 32 of the known bugs).

**How it showed.** A user with only the listed rights saw an old price for 7.1 s, where 2 s are promised. It is now 1.2 to 1.3 s.

**Cause.** All four clients counted `NOPERM` and `TRYAGAIN` as a probe's success. They show only that the process runs.

**Fix.** After either, the client subscribes to the key again, which needs no other right, and the state must come. The packages remember the version that the caller has of each key, and drop repeats. So a failover brings none either.

**Test.** The suite's `probe-refused` and `probe-is-quiet`, which failed in every client, and `TestARefusedProbeProvesNothing`.

**What I rejected, and got wrong.** Always probing by `SUBSCRIBE` would be one rule in place of two. But the node then sends the value: 10,000 idle watchers of 64 KiB would cost 870 MB/s. So `EXISTS` stays the first choice.

**Cost.** A user without `+exists` is sent one value every 0.75 s while nothing changes.

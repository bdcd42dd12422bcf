# Rewriting one large hash tag on a tight disk fails writes

Found by a tester (a model), with no fault. **Open; no fix has been tried.** It is in `test/known`, and probably came with [the rule that no commit may lack room](../full-disk.md#no-commit-may-lack-room).

**How it shows.** One writer overwrites a hash tag of 560 MB on disks of 2 GB. It waits up to 2.25 s, and gets `UNKNOWN` or `CLUSTERDOWN`. On 16 GB the longest wait is 0.07 s.

**Cause, by reading.** A pass writes a whole slot anew, and new writes wait behind it. It is the stall that [a test met under the race detector](full-disk-test-under-the-race-detector.md), which I had put down to the detector alone.

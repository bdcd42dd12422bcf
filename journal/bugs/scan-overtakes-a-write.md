# In the packages, a command without keys overtook a write

**Found by** a tester, which was a model.

**How it shows.** In `GET k`, `SET k`, `SCAN`, the scan misses the write. `REG.RESOLVE` closed the id of the write before it. A second `MEMORY USAGE` was refused.

**Cause.** The write waits for the read, and calls without keys went at once. A small read took an id by becoming a transaction, even if none can hold it. A command that no node describes was given its first argument as a key, and was resolved there.

**Fix.** In all three packages, a call with no known keys keeps its place against every other. A write with unknown keys is only repeated. A read with the flag `noscript` takes no id.

**Cost.** Up to two more round trips for each such command in a pipeline.

**Tests.** `keyless-in-place`, which also runs the unwrapped libraries, and `unknown-keys` failed in each language. This script passes, and so do `goredis-scan-overtakes-a-write` and `goredis-pipeline-refuses-what-runs-unwrapped`.

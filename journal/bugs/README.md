# Bugs

One file for each bug: who found it, how it showed, its cause, the fix, the test and the cost. A file has the name of the script that showed it, and cites its row in
[the list at 80ced39](list-at-80ced39.md), if it has one. Every tester was a model that had written none of the code that it tested.

## Open

The [known issues](../../docs/known-issues.md) are the open bugs that have been reproduced, each with its test. Every other file here tells of a bug that is mended, unless it says otherwise.

Two were reproduced, and break no promise: [what floors and cursors tell](floors-and-cursors-tell-of-other-keys.md), and [Lua's last digits](lua-differs-in-last-digits.md).

These reports have been neither reproduced nor ruled out, so they have no test:

| Row | Report |
|--:|---|
| 64 | `status` costs a node of a fleet its slots; joins fail reads. [Neither showed](errors-without-a-script.md) with 30 nodes. |
| 65 | Errors while sharding, on starved cores, with wrong clocks, behind large values, or when a site is lost. [Those that were run](errors-without-a-script.md) did not show under a light load. |

Testers and developers left these leads, by reading or seen once. None has been shown to break a promise, and most have not been tried:

| Part | Lead |
|---|---|
| Links | A narrow uplink with a deep buffer, with shards, or after its node's restart gave other nodes' clients errors for 12 to 20 s, in one run each. So did a round trip that jumped to 100 ms under writes of 1 MiB, at 9c7d837 too. |
| Links | A mended uplink with a round trip of 80 ms still had no slots after 40 s, in one run. A narrow one with a shallow buffer left 1,666 slots without an owner for 10 s, in one run of four. |
| Links | With all nodes 500 ms apart, one gave up its slots for 10 s, in one run of two. |
| Waits | In a record of 6 million commands under faults, 25 answers took 1.0 to 1.26 s. Two or three clusters shared five cores. |
| Starved cores | Three sharded nodes on one core, under writes of 1 MiB, gave a tester a median of 27 errors in 20 s where 9c7d837 gave 2. Four more runs of each gave 0 to 10, and 0 to 7. |
| Campaigns | Where thousands of slots keep failing, those late in the queue seldom get a turn unless a request asks for them. |
| Scripts | Behind 600 pipelined endless scripts on shared cores, a light `INCR` got `UNKNOWN`, in one run of two. Under heavy scripts on starved cores, light clients waited up to 10 s. |
| Reboots | Beside a narrow member and on shared cores, 659 slots had no owner at the end of one run in five. |
| Watches | Behind a balancer, and without `NoDiscovery`, a Go `Watch` took over 20 s to start. |
| Python | Of 11,000 alarms, 0.6% [were lost](alarm-is-swallowed.md). All 27 that were traced were lost in redis-py's own code. |
| Scripts | A user with `+evalsha` but not `+eval` may get `NOPERM` for a package's `ONCE id EVALSHA`. |
| Scouts | One that a new connection sends has no key to read, so it takes a cut-off node for sound. |
| JavaScript | Behind a balancer, node-redis's cluster client waited out a 4 s freeze of one node, before the scouts too. |

`TestNothingThatAWriterDoesStopsBackups` once had a file with a forced version imported unasked. [No import can do that and never lower a token](high-versions-still-lower-tokens.md), so the test now demands the refusal, and then the whole import with `--after 0`.

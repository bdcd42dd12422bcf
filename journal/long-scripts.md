# Long scripts, and operations that take several steps

## The problem

A sliding-log limiter must drop its old entries before it admits anyone. With 40,000 of them that passed the 300,000 steps, the script was undone, and so every later call failed too.
Valkey runs it in 40 ms, and all its other clients wait meanwhile. Here a step of that length would also get the owner suspected.

| Option | Verdict |
|---|---|
| A higher limit, rationed to once a second | Not built. Neighbours would wait 50 to 200 ms. |
| Run it on another thread, and check its reads afterwards | Not built. A simulation could not be replayed. |
| Keep its registers open from step to step | Not built. Time stands still for an open register, and compaction moves its parts. |
| **Pause the script, undo the operation, and apply it again** | Every other rule stays as it was: receipts, room, bundles. |

The script is a coroutine, by a goroutine and two channels. `iter.Pull` would not do, since a shard moves between workers that may be locked to their threads.

Only writes are made again, and only when the script next calls a command. To compare the replies of reads would never settle, as `PTTL` changes in each step. So the keys' stamps are compared, and a change starts the script over.
Its keys' queues wait behind it, so that is rare. `TIME` is kept from the start, and `SPOP` draws from a seed and the key's version.

## Figures

`BenchmarkSlidingLog`, the least of 12 runs on crowded cores. Valkey's is the least of three calls.

| Entries dropped | All steps | Steps | The longest | Valkey, in one piece |
|---|--:|--:|--:|--:|
| 40,000 of 40,000 | 43 ms | 29 | 9 ms | 38 ms |
| 20,000 of 40,000 | 35 ms | 15 | 11 ms | |
| 100,000 of 100,000 | 95 ms | 70 | 6 ms | 95 ms |

A short runaway took up to 12 ms in the same hour, so neighbours wait no longer than they could before. On a machine with six times as many threads as cores, 140,000 entries got `TRYAGAIN` at the 0.4 s.

## Wrong guesses

- **That ten times the steps would do.** This limiter takes over 39 steps an entry, and failed at 77,000. It is twenty times.
- **That steps bound memory.** They did, at 7 MB. Twenty times as many made 145 MB of tables. A long script now counts tables and functions toward its 32 MiB, and a node runs one at a time.
- **That only steps take time.** Doubling a string made a slice of 24 ms. Bytes now cost steps too.
- **That a write should count toward its slice.** The pause that followed only made it run again: 48 ms for the second row above, and now 35.

## What is left

Long scripts wait for each other, so a flood of runaways gets other users' long ones `TRYAGAIN`. A runaway now takes about 0.1 s to fail, for which its own keys wait.

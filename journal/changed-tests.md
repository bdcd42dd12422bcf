# A second reading of changed tests, new code and the shortened manual

A test that is changed beside the code that it judges can lose its edge unnoticed. So a model that had written none of it read every test that lost a line since c1b97172, and three older changes. The question for each: would it still fail where the old one did?

## Loosened without need, and restored

| Test | What had been lost | Now |
|---|---|---|
| `ninth-hold-ends-the-first.sh` | It was deleted with its row of the known issues, but still fails, at the ninth change. The new mark guards only memory. | Both are back. |
| `TestHeldMemoryIsBoundedHoweverSlowEvictionsAre` | Once stock clients got refusals, nothing bounded the memory of clients that are closed. | It has both kinds, and passes. |
| `TestMetricsCountAndMatchTheirDocumentation` | It takes its names from the manual, so the cut left it 49 of 87. | It has all 87, and wants a help text for each. |

## Changed with reason

| Test | Verdict |
|---|---|
| The scripts of three other mended bugs | Each was run again from history, and no longer shows its bug. |
| Two mistakes about new links, which now also take the disk's reserve away | A second edit could have made them pass for nothing. But with that edit alone, both stories pass. |
| The mistake "a brim without a warning" | Its rule is gone. Its story is unchanged, and fails without the reserve. |
| An owner that loses packets | Stricter: every run must end within 2 s, where seven could take 4. |
| A node that stands aside; which node is weak | They went with their rule. The stories of relief have the same cases: a hot key, others that are full, a queue elsewhere. |
| The wait before a repeat | One late call no longer lengthens it, on purpose. Three do, and so does one at a node that sheds load, within the old bounds. |
| A lease's renewals: four requests or more, where it was exactly four | Weaker, with need: a late renewal is now sent twice. |
| A write beside a stalled worker is sent again | With need: the first can be in the very step that stalls. |
| `several-keys` lets `REG.GET` and the resolving of an `MSET` name one key | Neither can be a part of the commands that it guards. |
| The examples for Ruby and PHP | They meet the same kills, freezes and doubts through the agent, and two outages more. |
| Scripts' limits (f05af27c) | The sizes rose with the limits, and each bound still has a case. A trim that is too large is now only shown to be left to slices. |
| The simulator keeps a connection's order only on a script's declared keys (f05af27c) | That is all that an engine promises, and the simulator has no front. Half of its scripts still declare every key, and `front/roaming_test.go` has the rest. |
| A found key that is left out of its bundle | Seeds had stopped catching the mistake. It now has a story that tears such a script by construction, and the seeds still run. |
| The backlog of a failover; the agent's random commands | The first keeps its cases and gains three. The second shortens only the timeouts of blocking pops. |
| All others | Renamed, moved or stricter. |

## The new code

Inline undos, loans, late dropping of receipts, the disk's reserve, notes of absence, the census, channels, blocking pops and the bulk import were read for losses, and none was found.
A run beside release 7 then showed [one wrong answer](bugs/repeat-of-a-new-step-looks-reused.md), which the reading had missed. These guesses were wrong:

| Guess | Why not |
|---|---|
| A slot's mark could go before the tombstone of a key with an inline undo is chosen, and a takeover then revive an old value. | A removal raises `firmFrom`, and the mark waits for that. |
| A long script's expiry counts from its start, so it could shorten a lease. | Leases do not pass through `setExpiry`. |
| Compaction could reuse a lent cell. | `Move` ends in `Free`, which is put off. |
| A channel that is made anew could repeat a number. | Each message raises the version, in a script too. |
| A new format could reach release 7. | Inline undos, notes, channels, pops and the mark on memory each wait for version 8. It ignores the two new flags of a frame. After 49,000 transfers a second and an import on a mixed cluster, all nodes went back, and every sum was right. |

In one run, three nodes were killed in turn under all of those that a light load reaches, which leaves inline undos out. Each of 3,764 elements went to one pop, 18,129 large values were whole, 4,196 messages had no gap, and `DBSIZE` matched a scan.

## The manual

Nearly all that was cut stands in `go doc`, a help text or beside its code. These stood nowhere, and are back: that a command beyond a limit changes nothing, what `SCAN`'s `PREFIX` selects and when a call ends, that no label of a metric holds a value,
that a Go watch leaves a frozen node within 2 s, what a half-closed `PSUBSCRIBE` needs, and one cause of a `/readyz` that stays 503.

## Later changes

| Test | Change |
|---|---|
| The search's world "shedding by a header" | Removed: since 002a0611 it had the very bounds of "shedding". |
| `TestLiesAreCaught/lease ended early` | The fake forgets the lease before each renewal, and not each twentieth, which a slow machine [did not reach](shaking-tests.md). It must be caught for the same reason. |
| `TestHedgesAreFewUntilOneIsAnswered`, `TestCallsGoRoundABusyConnectionUntilTheyShareItsPackets` | They count open calls, and the client's own questions could join those. It now asks for no ticket, and the first counts only its callers' calls. The bounds are the same. |
| `TestAShiftThatWasEndedEarlyStaysOverWhenTheClocksStepBack` | It failed 3 of 12 shaken runs, for [a bug in the recipe](bugs/deleted-count-starts-again.md). It now always meets that case, and awaits a collection for which it had only slept. |
| The case `closed-under-way`, for the agent | It failed 2 of 80 shaken runs. The second write waits in the proxy, so resolving it can lawfully close it. That outcome is now allowed, with the count that belongs to it. Other clients must still get both replies. |

A further model has read these, which it had not written:

| What | Verdict |
|---|---|
| 42094114 and b73c1464, which await requests | Right, and only stricter in what they await. With threads held up at random, the old form failed 4 of 60 runs. |
| 561ce09a, a scan of one slot | Right. The scan is still a command without keys between two writes, and one page ends it however late that comes. |
| The three restored tests | Each has what its row says. The known issue shows at the ninth change. |
| 50fbce74, calls that give up | No wake-up is lost: a round that leaves calls is due again in 1 ms, wide workers never block, and the last of those wakes a driver. |
| 7a5e6df8, pages that are touched ahead | A touch can race with a page's release. That costs one unit of memory, and changes no contents. |
| 47b6ed27 and 9c6a2d57 | Sound. Reliance is set under the hub's lock, and only lengthens a patience to one that already had a timer. |
| 2ac99c5d | The search [now catches](bugs/reboot-amid-the-repair-of-an-absence.md) its planted mistake. |

The same model read every test that others changed or removed after 561ce09a. None is weaker.

| Test | Verdict |
|---|---|
| `ninth-hold-ends-the-first.sh` | Removed with its bug. Run again from history, it no longer shows. |
| `new-followers-still-fail-scripts.sh` | Removed with its bug. It only reported, and a test that must pass has replaced it. |
| The table of lanes | Stricter: it grows by 64 buckets at most, where 256 were allowed, and allocates 90 bytes a lane, where it could hold 110. The bound on a cramped table's size went with the setting that it tested. |
| `lateCallsMeetTheMovedEnd` | The hash of moves now lasts 25 hours on purpose, and is still checked to the millisecond. |
| `hot-document-stalls-a-js-client.sh` | Its value has 4,000 bytes, and had 1,100. It only reports, and the case `replaced-document` is new. |
| The monitor's timer slack | Stricter: most other threads must lack it. 2 of 16 had it in each of 80 runs. |
| All others | Renamed, moved or stricter. |

## The last changes before release 8

Another model read ed1dc52e, 7b698491, 1100ae17, 0ff07323, ae592e6b, 90492a63, 2d2b7534, 7c81648c, a4f56f0d and e6c3e895, and ran nothing. It found the tests as strict as before, with three remarks:

- `closed-under-way` is looser for the agent alone, which had skipped it.
- Chaos excused a read's `UNKNOWN` even without an id. It now demands one.
- The test of the timer slack lets a third of the threads keep the wide one, though one is enough for the bug. That stays, since the monitor may start threads.

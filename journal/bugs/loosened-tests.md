# Fault tests that had been loosened

**Found by** a tester, which was a model, in the history (rows 69 and 70), and by the testers who checked later changes of tests. Each was put back as it had been, and run.

| Test | Had become | Put back, it |
|---|---|---|
| Moves toward a hung disk | 64 and not 8 | failed, and led to [a real bug](hung-newcomer-holds-up-other-moves.md). It has its 8 again. |
| `TestOwnersOutlastALongQueue` | A failover in which 40% of reads may fail | passed, with eight seeds. Both tests are kept. |
| The simulator's last questions | A third try after `UNKNOWN` | passed 80,000 fresh seeds with two. The third is gone. The two seeds that had needed it were in two million, so it may show again. |
| The simulator's wait for a disk to go above its copy's note | No further harm until then | failed 3 of 20,000 seeds. [The system is mended](original-reboots-below-a-note.md), and the wait is gone. |
| The search's world "a permit" | Gone | passed: 811,221 states in 15 s. It is kept. |
| The audit of `regrid bench` | A key could starve while others were answered | has its own time limit again. The preload keeps the longer one, since it judges nothing. |
| The fault run's operator | It accepted any disk in doubt | does so only where a fault can tear a write, or an earlier format is written. So a false doubt fails the run. |
| Storms under `four-of-five` | None, once strict was the default | `regrid chaos --four-of-five` runs them with the old rule for when an operator may step in. A new fault plays two hidden snapshots under the default. |
| The fault run's `underOldRules` | Went by the id's age | goes by when the repeat is sent, so it ends with the upgrade. |
| The fault run's `remove` | Passed if an error named no disk | fails then. |

## Tests that were wrong

**Three tests of the front's deadline** (4fd37d9) held plain commands behind successes, and expected them to be refused. Release 4 promises that such a bulk load is slowed and not refused, and
`TestABulkLoadThatMovesIsNeverRefused` demands the opposite of one of them on the same input. So they cannot come back, and nor can `TestPausesAddUpExceptInABulkLoad`, which went with its mechanism. What had no test was the limit that the manual states in their place.
`TestAPlainCommandWaitsNoLongerThanTheDeadlineFromTheLastSuccess` has it, on both sides.

**The simulator waits for a congestion's queue to drain** (256253f) before it demands results. Frames that are still two seconds from their goal are the fault going on, and the wait is within the same 15 s.

**The simulator takes flipped bits back** (9ba09ef), but only as it counts a disk as sound in order to harm another. Without that, 80,000 fresh seeds passed, and one of 8,000 that were aimed at it did not (5002449).
There a bit had been flipped in free space, and commits had since come up to it. At a power cut it lay just behind the last one, where it could have been an acknowledged commit. With another of the three disks wiped, the slot refused.
That is right: two disks were damaged at once, and no node can know that one of them lost nothing. Until the next harm the bits stay, so their signs are played.

**`regrid chaos` could fail a correct server** (by reading). It took a `split` of two nodes for mute and deaf. But one of them may pass a request to the other, which has it answered once the split ends, while
the first is only mute. Such a split now counts as mute, and its end excuses what came before the next mute. `TestOverlappingCutsExcuseOnlyARoundThatWasPossible` has all sixteen pairs.

These smaller ones were read and left, each for its reason:

| Check | Why it is right |
|---|---|
| Scenes check no times | They freeze and jump monotonic clocks on purpose. Storms, sagas and raids check them. |
| `bench` lets a burst excuse 64 adds | They count as issued some microseconds early. The excuse ends with the burst. |
| The engine, paxos and the register are not run under the race detector | They have no goroutines. The node that drives them is. |
| A stale seed of a planted mistake starts a search | The test still fails unless the mistake is caught. |
| Tests that skip without Valkey, Chromium or the history | `.ci/run` installs the first two, and a clone has the third. |

A model that had written none of this checked the changed tests by reading, and agreed about those that were wrong.

## The changes from 8cf0c54d to 5fa246dc

A model that had written none of them compared each with what it replaced.

| Changed | Verdict |
|---|---|
| `TestImportGoesByTheClustersClock` | Stricter. It wants the new refusal with nothing imported, and then all that it did before. |
| The script on overdue keys | As strict. It passes only with the sound key and then a pong, and shows only with the overdue key's name. |
| `TestASmallNodeKeepsSteadyReadersOfLongPipelines` | Weaker than the tester's script: a node that refused every command would have passed. Each client must now get a tenth of its counts through. |
| The stall time of 1 ms, in the test of stalled subscribers | As strict. It only shortens the new wait of 5 s before the same close, and another test has that wait. |
| Six traces of Paxos | As strict. They show the matches and polls that nodes use. The survey and the sweep are still in the other takeovers' traces. |
| A former member among empty fellows; complaints | Stricter: 8 and 4 seeds, with the same demands. |
| The growth's two snapshots | Stricter. The former member can no longer tell them that they are old. |
| `TestAPathThatHasGrownLongerIsNoBacklog` | Weaker: no read was forwarded at the long distance any more. One is again, once its node knows the owner. |
| `TestATakeoverHasTimeForAsLongAsItsMajorityTakesPages` | As strict. Its gaps follow the shorter suspicion, and it still demands one campaign that outlasts its time. |
| The tests of `MoveEnd` | As strict. Only the extension's call changed. They lacked [a late call](late-call-restarts-an-ended-shift.md). |
| The tests of `SCAN WITH ALL` | As strict. At release 7, `--overwrite` is still refused to both kinds of user, now each for its own reason. |
| The rights test | As strict. `CLIENT TICKET` is checked for its right. Its replies are not compared, since they are random and name no key. |
| 13 planted mistakes | Ten were in code that has gone. The code of the other three is still there, and the stories on time pass without it: see below. |

Those three were planted again. Each had been caught only with heads of format 5, which no command writes now.

| Mistake | What it can do today |
|---|---|
| A date with fractions of a microsecond | It lengthens an unconverted expiry by under a microsecond for each write. |
| A renewal that keeps the old doubt | By reading, nothing: a renewal begins a term, whose head has no such doubt. |
| A takeover that leaves its questions for later | By reading, it costs time: a first read after a reboot waits for the answers. |

# Crews: a failover, a thaw and a join without work for each slot

## The problem

A dead node of five leaves 3,277 slots. Each had its own timer, rank and pre-vote, and sent its header eight times. A node started 32 of them in a tick, so the last served 130 ms after the failure was noticed.
Every change of a peer walked all 16,384 slots. With two nodes of five gone at the peak, the survivors have no time to spare, and all of that becomes backlog.

## The floor

| | Needed | Before | Now |
|---|---|--:|--:|
| Round trips before a slot's first reply | Two: the promise, and the sweep with the operation. One more for the whole failure, to ask whether the owner is gone. | 4 | 2, after that one. 3 if the copies differ. |
| Syncs | Two | 2 | 2 |
| Bytes for a slot, among four survivors | About 150, with a ballot and a digest for each slot | 1,101 | 325 |
| CPU for a slot, over those four | About 4 µs, by a count of cache misses | 41 µs | 14 µs |

The last two rows are from `BenchmarkTakeover` in `engine`, on a busy shared machine, with cold caches. It includes the walk at the link's end, and whatever else the nodes do meanwhile.

## What was built

A *crew* is the slots of one shard with the same owner, members, incarnations and roles. It is derived, never stored, and no quorum is counted by it. Ballots stay by slot.

| Change | How | By itself |
|---|---|---|
| **Crews index the slots** | A peer's event walks only the crews that it concerns. Whether a majority lags is worked out once for each. | 41 to 37 µs, one run each |
| **Runs share a timer** | Up to 64 slots of a crew that fall vacant together have one rank. A slot gets its own when it is awaited. | Not timed apart |
| **One pre-vote for a crew** | The others wait for it, and then prepare at once. A failure sends each back to asking for itself. | A round trip, and half of the headers |
| **Matches** | The prepare carries the candidate's digest. A trusted member with the same answers in 12 bytes, and a majority of those needs no survey. | A round trip, and the other half |
| **Credit alone sets the pace** | The limits for each tick and on campaigns under way are gone. A round of steps starts 64. | With the three above: 37 to 14 µs, and 140 steps to 29 |
| **A busy link starts with more credit** | As much as it has just carried both ways in 30 ms, where it was 4 KB. | Half of the slots served after 11 to 16 ms, not 27 to 33 |

The last came together with asking the hub for credit, round trips and reach once in a step, where it was five times for each slot.

**Why a match needs no survey.** The survey catches a member that has promised, gone back to an old disk, and promised the same epoch to another. To count again it must be named in a header that a majority has stored.
That majority meets the electors in a member which stored the header before it promised, and that member's digest is the candidate's only if the candidate has the header too. [takeover.md](takeover.md) had guessed this, and left it.
The exhaustive search found nothing in its small worlds, nor in 4.8 million states of five members with two campaigns and an old disk. Three planted mistakes are caught. A quorum with restarted members keeps the survey.

**Why not one message for a set of slots.** After matches, envelopes are a quarter of the bytes, and the profile is flat: no part of the protocol has over 11%. A set would save those, and with one digest for a run most of the rest.
But it must be cut up for the receiver's shards, needs a second path for the slots that differ, and cannot be shown to a search of one slot. It was not built.

## At full size

Rows of `scripts/figures.sh` on 32 cores, with a throwaway build that counted events in each ms. Times run from the first node's suspicion. "Before" is 9280c1ca, and "after" has the other work of the same hours too.
The runs of `killed` alternated. The host stole 12 and 2% before, and 8, 0.2 and 0% after. No operation failed.

| ms | Before | After | Aim |
|---|---|---|--:|
| `killed`: the first slot serves | 15, 14 | 9, 7, 6 | |
| Half of them | 77, 69 | 19, 16, 14 | |
| 999 in 1,000 | 163, 152 | 43, 34, 39 | 30 |
| The longest wait | 56, 46 | 45, 29, 38 | 20 |
| `silent`, one run each, with 3.6 and 0.5% stolen: the first; half; 999 in 1,000 | 22; 102; 306 | 7; 36; 82 | |

**Both aims are missed.** Seconds with no fault had waits of 6 to 55 ms. The longest wait in `frozen` was 57 and 93 ms with two builds on the way, against an aim of 45, and was not recorded for the last.
`silent` is from such a build too. Its survivors were over their capacity, so the p99 stayed above 2 s.

For the first 15 to 20 ms a survivor's one stepping core is nearly full, and it answers half as many requests as arrive. So what is left is CPU, and not round trips.

## The thaw

A returning node is caught up by those that stand in for it, which have the least time to spare.

| Change | Why |
|---|---|
| **A step sends one ordinary page**, or 4 KiB | A step could start eight catch-ups for each peer, and each lists a whole slot. A busier shard takes fewer steps, so this needs no clock and no rate. |
| **Slots that go back are caught up first** | They are ready when the probation ends. Their new owner then catches up the second returning node itself. |
| **A catch-up takes credit from one link** | It was charged to all members, which is right only if a naming follows. A move to five newcomers paid six times on ten links. |
| **No gap between hand-overs**, but 32 in 5 ms | A hand-over is now as cheap as any match, and clients' routes are stale for as long as any is under way. |

Hot slots do not go back first, since all do within half a second, where it was 1.5 s. In `silent` that was one second, and over three before.
**The aim of no wait over 10 ms is missed:** in one run of `frozen`, the second of the thaw had 32 ms, and that of the hand-overs 17.

The story of small writes beside a catch-up that the majority needs failed after these. Over 40 seeds it had failed for 9 before any of them, and for 18 after. A prompt page of 63 bytes widened the urgent window by as much,
which let a second page of 256 KiB onto the narrow link. The window now widens by whole pages, and none of the 40 fails.

A reboot beside a link of 200 kbit/s failed a request for 2 seeds of 8, once its story had 1,500 slots. A catch-up is charged at once and sends its header later, so between bursts that link looked free, and its credit grew to 80 KB.
Letting credit grow only by the bytes that come mended that, but made moves and hand-overs five times as slow. So the rule holds only once a link has shown a queue. None of the 8 fails.

## Moves

An owner works out a *course* once for each run of a crew with the same placement. It fills five newcomers at a time, in the order of the slots, and tells the other future members once.
It had kept heartbeats going with all of them. With 45 joining five on **two** cores of the shared machine, one run each:

| | Healthy after | Longest write |
|---|--:|--:|
| Those changes, with 64 moves at a time | Not in 68 s | 0.7 s |
| Up to 512 small slots, once one has arrived | 62 s | 0.5 s |
| 64, with credit from one link, and no new look while nothing has ended | Not in 68 s | 0.8 s |
| **Both** | **38 s, 37 s** | 0.5, 0.7 s |

A batch costs each of ten nodes a waking and a sync at each of its seven steps, so its size is what counts. Large slots keep the limit of 64, since a newcomer's room is checked only as a move starts.

Links that should have stayed at rest ended after 2 s: the last heartbeat of a spell is never answered. Such a frame no longer counts as a question.

[On one core](bugs/crowded-joins-never-settle.md) **it still fails**: not healthy in 70 to 75 s in four runs, one of them on a quiet machine. The longest writes took 8 to 14 s, where they took 88.

## Wrong guesses

- That the walks were much of a failover. They were a tenth.
- That cheap campaigns could all start at once. At 256 in a round of steps, requests for the slots of living owners waited 12 ms longer. At 64 it is still about 8.
- That batches of 512 had made the crowded join no better. The 50 nodes then took 1.3 to 1.5 cores of that machine at rest, so no rule could have shown on one.

## Left

- A winner made a catch-up job also for a member that had matched. [It no longer does](fleet.md#a-takeover), and a lost first sweep is now like a lost accept.
- A peer's loss and return still visit each slot that this node owns with it, in one step, and the return announces each. A crew could keep that, and a leader look when it is next used. The return [now takes many steps](thaw.md#with-datagrams).
- A slot whose copies differ takes the survey's round trip. Its patches could come with the promise.
- `Limits.CatchUps` and `Limits.Moves` stay. Credit ends after four round trips, and those bound work that lasts longer.

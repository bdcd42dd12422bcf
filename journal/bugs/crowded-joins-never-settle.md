# A cluster that many nodes join on crowded cores never settles

Part of row 64, reported by testers (models) without a script. **Mended by the fifth attempt, with little margin on one core.**

**How it shows.** Five nodes on three cores are joined by 65 at once. The five then answer nothing, not even `status`, for the five minutes that were watched, and their clients wait for over a minute. 52,000 links ended.
With 45 on one core, release 4 does the same. With 25 on three the cluster was healthy after 19 s, and none of 3,981 commands failed or took over 0.5 s.

**Cause, by a profile.** Each of the five has all 16,384 slots, every newcomer as a neighbour, and about a tenth of a core. Whenever a peer comes, is suspected or goes, it walks over all slots, and over all vacant ones again: 82% of its time.
With 65 peers a step then takes over the 2 s after which a silent link ends. The peers dial again, and so make the work for the next step.

**What was tried.** To look at the vacant slots once in a step, and not once for each peer; and to leave out links that had ended before the engine got to them. The vacant slots' share fell from 52% to 12%,
but the walks of `PeerSuspected`, `PeerRegained`, `PeerDisconnected` and the dater's took its place, and the cluster was still down after 95 s. So that was not kept.

**The second attempt** added an index of the slots by peer to both of those: a bit for each slot in which the peer has been owner, member or elector, which all the walks used, and the repair's too.
With 65 joining on three cores:

| Build | Result, one run each |
|---|---|
| Unchanged | No write succeeded from 9 s on, and `status` got no answer. |
| All three changes, on a quiet machine | Healthy after 50 s. At worst 28 of 50 writes succeeded. |
| The same, on the same cores of a busy machine | After 74 s a founder had given up a fifth of its slots, and most writes failed. Another run had no result in 220 s. |
| The index alone, or with only one of the others, on the busy machine | Not healthy in the 75 to 130 s that were watched. These runs, and the one of 74 s, may have overlapped with the remains of the run before, so they show little. |

So it moves the threshold, and does not remove it. It touches every failover, and was not kept.

**What a fix needs.** That, and a bound on the newcomers that an owner works with at a time: the heartbeats of 65 neighbours take much of a founder's share by themselves.
At rest, 70 nodes took 1.45 cores. So the 50 on one core of its script may be too many under any rule.

**The third attempt** built both; see [crews.md](../crews.md#moves). With 45 joining on two cores the cluster is healthy after 38 s. On one it goes on moving slots, but is not done after 75 s, and writes wait up to 14 s.
Brisk heartbeats only on busy links, and no knocks round a silent one, did not change that. Less work at rest must come first.

**The fourth attempt** is in [fleet.md](../fleet.md): cheaper rest, and no benching or loss of credit for a short CPU. Side by side on a busy machine, with 20 writes a second, one run each:

| | Healthy after | Longest write |
|---|--:|--:|
| Two cores, before | Not in 75 s | 1.9 s |
| Two cores, now | 26 s | 0.35 s |
| One core, now | Not in 75 s | 4.6 s |

The test, which has no load, passed in one run of two. In another run on one core, 109 of 1,200 writes failed.
With 512 catch-ups at a time and a first window of up to 77 KB, one core was healthy after 45 s, but not in a second run at a busier time. Nor was it enough to lift the limit of spare time as well.
Those were not kept, since such a window would flood a narrow link after a thaw.

A founder gets 5% of the core. It uses that up, and then waits its turn behind 50 processes, while idle newcomers wake at once. So it is still suspected, and over a hundred sound links are hung up.
Idle nodes take a third of the core. Next, try filling five newcomers at a time in the whole cluster, and not for each owner.

**The fifth attempt** found [Go's monitor thread, and the knocks](../fleet.md#gos-monitor-thread). `scripts/fleet.sh crowded`, three at a time on a machine that others kept full:

| | Healthy after, s | Longest write, s |
|---|---|---|
| A crowded node still tries relays for a late neighbour | 53, 47, 47 | 2.9, 2.0, 1.5 |
| As built | 47, 47, 52 | 2.3, 2.1, 1.2 |
| As built, with 12% stolen | Not within a minute, when over nine tenths had moved | 1.7, 1.8, 2.7 |

No write failed. **The aim of no wait over 2 s is met in only half of the runs.** The script without load passed three times of three. It depends on the machine's speed, so it stays among the known issues as a race. The other tests are of the rules:
`TestOnlyTheRuntimesMonitorHasAWideTimerSlack`, `TestACrowdedNodeMakesNoMoreWorkForASilentNeighbour` and `TestRepeatedWaitsForACPUGiveMoreCreditButOneFreezeDoesNot`.

One more run, after f835d525, was healthy 41 s after the script began. No further fix was tried. The minute is a matter of speed, but the writes of up to 3 s are later than the promised second.

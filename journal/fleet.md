# Fifty to three hundred nodes on one machine

## The problem

Forty-five nodes that joined five on one core never settled, and nothing above 80 nodes had been run since the links were rebuilt. The guess was that work for each slot and heartbeats at rest were to blame.
`scripts/fleet.sh` now runs those stories. Figures are single runs on a busy shared machine, unless stated. Its cores were up to twice as slow from one minute to the next, so only runs side by side compare.

## The floor

On four cores the join took 62 s of CPU in the 25 s around it. Handling messages was 4 s of that. The rest was wakings, heartbeats, timers and Go's scheduler.
A move has about seven steps, and each costs ten nodes a waking and a sync, whether it is for one slot or a thousand. So **the number of batches counts, and not the number of slots**.

## The crowded join

Throwaway switches, five side by side, with 20 writes a second. "Never" is not within 75 s.

| Switches | Healthy after | Longest write |
|---|--:|--:|
| No brisk heartbeats | Never | 5.4 s |
| And no ticks finer than 50 ms | Never | 4.9 |
| And heartbeats every 100 ms, and no look at the cgroup | Never | Over 10 |
| And no node is benched | Never, but it kept moving | **1.2** |
| Resting links, convoys and weights, as built below | Never, three times | 1.9 to 6.0 |
| Those, with unlimited credit | Never | 6.8 |
| And no limit on the moves toward five newcomers | **44 s** | 3.6 |
| And toward all newcomers at once | Never; 922 writes failed | |

So three rules that are right for a bad link were wrong for a short CPU.

| Cause | Change | By itself |
|---|---|---|
| Idle newcomers were a majority of each founder's neighbours, and benched it | A neighbour counts by the slots that it shares | In the simulator's story, the founder is no longer benched |
| Waits for a CPU looked like a queue, so credit fell to seven chores | Four times the node's own recent pause counts as part of the path | 600 slots move among throttled nodes in 17 simulated seconds; before these changes, in 64 |
| They also looked like distance, and each new map woke all nodes | A round trip that they could explain is not recorded | Not timed |
| Each step and lap visited every slot that waited to move | *Convoys*: the first slot of a course speaks for all, and a step follows messages, not a timer | From 11 to 6% of a founder's time |
| Under load, slots moved one at a time | Up to 16 small ones start together | Not timed |

### Go's monitor thread

That was still not enough. Newcomers took four fifths of the core whatever they did, with 16,000 switches of threads a second for about 4,500 frames. Go's monitor was 12% of the profile, and its scheduler as much.
The monitor wakes every 20 µs while any goroutine is to run, also one whose thread waits for the CPU. So the longer the queue, the more it takes.

Three runs side by side on a busy machine, one for each row. "Never" is not within a minute. *All off* means no knocks, benching, limits on credit or spare time, or looks at the cgroup, and links that always rest.

| Switches | Healthy after, s | Longest write, s | Links ended |
|---|--:|--:|--:|
| None | Never | 8.0 | 992 |
| No knocks, benching or looks at the cgroup, and links that always rest | Never | 2.8 | 18 |
| All off, and one Go processor for three | Never | Three failed | 149 |
| All off, under `SCHED_BATCH` | 37 | 1.2 | 7 |
| All off, and a timer slack of 20 ms; of 4 ms | 20; 55 | 1.0; 3.0 | 3; 17 |
| The same, but not for the workers' rests | 28; 29 | 0.9; 0.9 | 12; 6 |
| **That slack of 4 ms alone** | Never | 5.0 | 1,960 |
| With no knocks | Never | 2.7 | 34 |
| With a crowded node's rest, credit and free catch-ups, but knocks | 52 | 2.6 | 707 |
| **With its rest and credit, and no knocks from it** | 42 | 1.6 | 116 |

The slack cut the switches to 9,000. By itself it settles nothing, since a second loop remains: a founder that waits for the CPU looks cut off, its neighbours knock through all theirs, the relays dial it, and sound links are hung up.

| Kept | Why so |
|---|---|
| `regrid serve` executes itself again with the slack | The monitor starts before any of our code, and only a privileged process may set another thread's slack. Go's timers got it too, so it is 4 ms and not 20. The other threads [now give it back](bugs/timer-slack-delays-lone-calls.md). |
| A node is *crowded* after its second pause | An earlier attempt had dropped a wide first window, since a node that thaws would flood a narrow link. One freeze is only one pause. |
| A crowded node rests and seeks no relay, only among over 16 | A link that is really cut then takes 2 s to be gone round, and not 0.2. Small clusters do not pay that. |

No complaints from a crowded node gave 55 s and 1.2, and with free catch-ups 47 and 1.5. That is within the spread, and would keep a late owner on a noisy fleet, so it was not kept.

On 32 cores the slack by itself gave `rush-2` 26.8 and 26.7 µs for each operation against 27.6 and 27.3, and a p99 of 5.8 and 5.1 ms against 5.7 and 5.5.
Fifty idle nodes took 0.83 and 0.84% of a core each, beside 0.94 and 0.96 for 54e25663. For `many` it is unknown: the host stole 4 to 40%, and differently in each run.

[The bug's entry](bugs/crowded-joins-never-settle.md) has the final runs.

## An idle node

| 50 nodes, each change on top of the last | % of a core | Wakings a second |
|---|--:|--:|
| Before | 1.55 | 202 |
| Links rest: a heartbeat and a tick every 200 ms | 1.36 | 193 |
| Periodic chores share one beat | 0.95, 0.84, 0.99 | 131, 114, 122 |

I had put three quarters down to heartbeats. But a dozen loops each had a timer of their own, and each waking brings Go's monitor thread and a spinning one with it.
The beat is the process's own, since members that renewed their run records together would hold up a majority. What is left is flat. Its largest part, a tenth, is reading the cgroup's limits each second. **That is not yet nearly free.**

## Probes

Rare heartbeats must not make requests wait. So a neighbour that owes an answer is asked for a frame at once. In the simulator, a request finds a frozen idle owner's successor within 110 ms, where it took 194.

| Tried | Result |
|---|---|
| Probe only for forwards and pre-votes | With a zone of 22 frozen, suspicions were spread from 60 to 260 ms, since each owner needed a hedge of its own. Accepts now count too. |
| Rest and probe in clusters of any size | On a saturated network, five nodes failed 34 to 40% of reads in a failover, and 20 to 27% without. Rest alone gave 25 to 31%, and probes alone 24 to 30%. |
| Suspect only if most other neighbours answer their probes | 31 to 40%. Kept, since it also finds the rest of a zone. |
| Let a resting link's lag go by the wait for its heartbeat | That hid the majority's lag, so a busy owner was benched in 16 seeds of 16. Round trips now count, and lag ends the rest. |

**So both are only for clusters of over 16.** A small one has a machine for each node, and loses nothing by steady heartbeats. A large one whose network is saturated from one moment to the next presumably pays that price.

## A takeover

`BenchmarkTakeover`, three runs side by side:

| | Messages for a slot | Bytes | µs |
|---|--:|--:|---|
| Before | 17 | 323 | 13.2, 13.3, 14.4 |
| `Adopt`: the first sweep is answered with its batch, says who owns, and needs no job | 12, or 10 if all match in time | 216 | 11.6, 13.5, 13.8 |
| And a crew shares one list of members, and takeovers are prefetched | | 216 | 8.6, 10.9, 11.1 |

**Prepares and promises still name single slots, and each is a record.** Encoding, sorting and decoding all messages is about a sixth of the profile, and no function but the prefetch has over 4%.
The rest is each slot's campaign, tenure, vacancy and route, which a message for a set would leave. Only one ballot for a group would remove that.

A peer's loss still visits the slots that it shares with this node, now at a tenth of a takeover's cost. To forget its answers lazily would put a check before every count of a quorum, for about 1 ms.

## At full size

32 cores, one run each, with 0 to 5% stolen unless stated. No operation failed.

| | Aim | Seen | |
|---|---|---|---|
| `killed`; `frozen`: the longest wait | 20; 45 ms | 31; 54 | Missed |
| 150 become 300 | 30 s; 500 ms | 11 s; 385 ms | Met. With 34% stolen, an earlier build took 21 s and 1,122 ms. |
| Five become seven | 2 min; no p99 over 25 ms | 33 s; 27, 29 and 37 ms in three seconds of 36 | The second is missed |
| A zone of 300 freezes | 200 ms | 274; that second's p99 was 140 | Missed |
| All 300 reboot | 3 s | 3.9 s | Missed. The longest wait was 6.9 s, of which starting the processes took 4.3. |
| 24 cores against 6 | 3.2 times | 3.8, with 10% stolen from the 24 | Met |
| 80 nodes, routed; unrouted | 1.5; 2 times ed15fc2 | 0.9; 1.0, all with 20% stolen | Missed |

On six shared cores, three runs in turn with 664a11cf show no clear change. A freeze among five nodes had longest waits of 55, 47 and 64 ms, against 48, 68 and 73.
Twenty nodes did 167, 143 and 157 thousand writes a second, against 157, 154 and 145.

### Eighty nodes

With 8,192 callers an owner has 102 writes under way. In lock step they would share eight frames and five commits, and a write would cost what it does on 24 nodes with deep queues: 13 µs. It costs 45 or more, since nodes that share cores wake for a few writes each.
No part is large: sending is a fifth to three tenths, and the engine's steps a sixth.

| Tried | Routed | Unrouted |
|---|---|---|
| 80 nodes, with 20% stolen | 255,000 | 115,000 |
| The same under `SCHED_BATCH`, so that a waking preempts nobody | 302,000 | 121,000 |
| A turn only every 1 ms, with 8% stolen | 459,000 | 196,000 |
| Every 2.5 ms, with 10 to 14% | 419,000 | 195,000 |

Without steal, earlier builds did 490,000 and 205,000. So the gaps that [sparing.md](sparing.md) proposed come nowhere near the aim. Neither was kept: a policy for the scheduler is the operator's to choose.
Cells of five would halve a node's links, but not its commits or its clients' packets, and were not built.

## A lost zone

A group of five has two members in its owner's zone, two in the next and one in the third. A quarter of the lost slots lose their heir too, and the other three members took equal shares of those.
So in a ring of 15 one surviving zone got two thirds of all. To give them to the member that is alone in its zone would mend that, but overload the lone node of a cluster of five.
Heirs only from other zones would make each single failure as uneven as a zone's. Both were only worked out.

The table now names a *reserve* for each 64 such slots: the member that would otherwise get least from that zone. With 5 to 99 nodes, no survivor then owns over 2% more than the mean. It was not run on separate machines.

## Left

- A node does not notice that it shares its cores, and keeps a worker for each.
- After a reboot of 66 nodes there were 2,500 refused campaigns, and then 1,900 hand-overs.

## One script for all the stories

`scripts/fleet.sh all` takes one cluster through doubling, a frozen zone, a power cut, one with a fiftieth of the nodes missing, and a rolling restart in twelve waves. It now fails if an operation does.

- A story's length is not known beforehand, and an interrupted generator gives no report. So runs of the load overlap by some seconds until the story has ended.
- On several machines each runs the same command, on its own nodes and with its own load. They keep in step through counters in a cluster of one node. So the script needs no remote shell. That has been run only with three addresses of one machine.
- A call has 10 s. In a power cut it had been given 30, after a wait of 9.6 s. That weakened the test, and d3835922 undoes it. **The table is of runs with 30**, so each of its waits over 10 s would now be a failure.

Its first run found that [`resume` failed while the map changed](bugs/resume-fails-while-the-map-changes.md). After that no operation failed among 100 nodes. These are single runs on three cores, with data in memory:

| The longest wait, in ms | 100 nodes, 2,000 writes a second | The same as three machines | 300 nodes, 100 a second |
|---|--:|--:|--:|
| Doubling | 528 | 561 | 4,424 |
| A zone freezes | 170 | 234 | 1,081 |
| A power cut | 6,685 | 5,931 | 17,826 |
| With some missing, and `resume` | 9,634 | 11,928 | **222 failed** |
| A rolling restart | 223 | 295 | 991 |

Four to five seconds of a power cut of 100 went to starting the processes. For 300 that took 37 s, and `resume` another 21, which outlasts a call. Three cores are too few for them, so that run says little about the design.

With the 10 s back, `-n 100 -d 20 reboot resume` passed in both of two runs of 04dce2df, on four shared cores. The longest waits were 6.3 and 5.3 s, and 8.1 and 7.9 with some missing. Starting the processes took 4.4 to 5.7 of those.
The 300 were not run again, and on such cores would fail both rows. [1,000 nodes on separate machines](fleet-on-machines.md#the-last-run) fail too.

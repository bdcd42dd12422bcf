# Searching the takeover rules exhaustively

## The problem

Two releases in a row lost writes through the rules of trust and membership, after millions of random seeds had passed ([former-members.md](former-members.md), [copies.md](copies.md)). Each fault needed five or six
events of different kinds, and no large cluster or long run. That suits a search of all short stories better than a sample of long ones.

## Options

| Option | |
|---|---|
| A model in TLA+ | Not built. The split brain lay in a detail, `m.Named == l.founding`, that a model's author would have had to think of first. |
| The real package, replayed from the start for each path | Not built. Paths outnumber states by far. |
| The real package, with a `Clone` | Not built. Its registers lie in an arena, and each new field would need a line. |
| **The real package, with each node's states and steps remembered** | Chosen. |

A world's states are combinations of far fewer states of single nodes. So each of those gets a number, by a fingerprint that reflection takes of the whole `paxos.Node`, and each of its steps is run once, by replaying
the inputs that led there. After that a step is a look-up. With every order of events, 94 million states had 55,000 local ones. With a fixed order and many faults the ratio can fall to 1, and the replays are then
most of the cost. A step takes 1 to 6 µs of CPU over all. Consensus needed one change: a batch's number now rises only if it asked something.

## What is checked

After every step: an epoch has one owner (invariant 1 of `docs/safety.md`); a stamp names one state on all nodes (2); a promise and the header's ballot never fall (3); an owner answers no read that began after a later one
had served (4); chosen values form one chain, and a beaten write stays beaten (8); the package's own assertions; and no salvage while a majority of disks is intact. A value is the list of its writes. A removed register's value is carried by
the header's version, so 9 is the same check as the chain. Invariants 5, 6 and 7 are steps of the proof, and are checked only through those. Progress is not checked at all.

## What is left out

| Reduction | Sound? |
|---|---|
| States are told apart by a 64-bit hash, and local ones by 128 bits | Nearly. Among 100 million states, the chance that any is skipped is 1 in 4,000. A test checks that two searches count the same. |
| A path ends once no campaign is left, and the only owner holds a good value | For lost writes and stale reads, yes. An assertion that would fail later on such a path is missed. |
| A campaign that fails in its pre-vote is not followed | Nearly. It changes only what epoch the candidate tries next. The drop that it can provoke is an event of its own. |
| Links come up only for a campaign, a move or an owner, at both ends at once. Members suspect an owner only as a campaign begins. | No, but close. Other links carry nothing. A later change of mind needs a cut from the budget. |
| A node's messages to itself arrive at once, and without `--slow-disks` so do syncs | No. |
| Reads are made only at owners that have been replaced; catch-ups start at once; a candidate asks no node beyond the headers | No, though each is the more dangerous case. |
| A survey sees all nodes at one moment | For `resume` and `recover`, which ask twice. Not for a member's own. |
| A harmed disk is never counted as sound again, and every random jump is the least | The first leaves out long stories. The second is the worst case. |
| **Without `--any-order`: one fixed order of frames, and a bound on the events that come out of turn, none during a pre-vote** | **No.** It is what makes long stories reachable. |

There is no reduction by symmetry or partial order. Symmetry would gain a factor of two with three members, whose order in the header matters anyway. Steps of different nodes commute, and their states already meet in the hash set.
There is one slot and one register, without parts, pages or full memory. The engine is not in it.

The first version had only the order bound. A reboot, a cut, a write and two campaigns made 15 million states and took 350 s of CPU. Ending decided paths, keeping only states with a choice, not preempting pre-votes and reusing decoders made
that 1.3 million and 70 s; they were not timed singly. Samples of paths then showed mostly owners that reconnected and noticed breaks, so those got bounds too.

## What it found

| Fault | Story | Fix |
|---|---|---|
| A member's own permit ignored a minority of silent nodes | The slot moves from 1, 2, 3 to 1, 3, 4 while 3 is cut off. Node 2 is wiped, 1 returns on a hidden old disk, and 4 is silent. The old members resume, and lose a write. | Every node must answer. The cost is that such a slot waits for the operator while any node is down and not declared lost. |
| A late permit let any restarted member count | One that it did not name had been put back to an old disk since. | It vouches only for those that it names. |
| A late permit counted an original whose copy had been trusted since | | First a rule for just that (9cc7197). |
| A permit counted a copy, after the original had moved the slot | The copy had answered the survey. | A later header voids any permit, as it already did a salvage. That replaced the rule above, and would have covered the second fault. |

The last three need a permit that arrives after the slot has been served and changed, which is within the 15 s of its call. My first guess, that naming incarnations made a permit timeless, was wrong three times; the general rule should have come first.

It also reported two salvages that used one epoch, with no copy left of the first tenure. That is harmless, and the check now allows it.

## Does it see?

With their fixes taken out, it finds the split brain, the former members that founded a slot again, and the recovery with two owners, each in a few seconds of CPU. `sim/mistakes` demands that.

Once, all 31 planted mistakes in `paxos` and `rescue` were run against a dozen small worlds. It caught 23, and three more with bounds chosen for them (an equal epoch, a tombstone before its header, and a listing without tombstones, for which the sweep had to become a step of its own).
Three cannot show in it: one harms only progress, one needs a broken assumption, and one needs a digest that comes back. Two were missed: a listing from a restarted acceptor, and a drop that keeps the floor. The simulator catches both.

## The largest searches

None found a fault. All had the last rule for permits. *Faults* bounds their sum; "every kind" is a cut, a crash, a reboot, an empty disk, a lost node, an old disk and a copy. States are those with a choice. The machine was
busy with other work, which inflates the times.

| Nodes | Order | Campaigns | Writes | Besides | Faults | States | Steps | CPU |
|---|---|--:|--:|---|---|--:|--:|--:|
| 3 | any | 2 | 1 | | | 6,058,458 | 21 million | 27 s |
| 3 | any | 2 | 0 | | a copy and a reboot | 94,435,050 | 467 million | 959 s |
| 3 | any | 1 | 1 | | 2, of every kind but a lost node | 55,819,058 | 268 million | 324 s |
| 3 | fixed | 3 | 1 | 2 permits | 2 empty, lost or old | 5,155,051 | 116 million | 159 s |
| 3 and a spare | fixed | 1 | 1 | a move, a permit, a reconnection | 2 of every kind | 18,507,493 | 403 million | 793 s |
| 3 and a spare | 1 preemption | 1 | 1 | the same | 1 of every kind | 6,532,920 | 157 million | 441 s |
| 5 | any | 1 | 0 | | a reboot | 1,320,210 | 7 million | 9 s |
| 5 | 1 preemption | 2 | 0 | | a copy, a reboot or a cut | 2,838,797 | 107 million | 132 s |
| 5 | fixed | 2 | 0 | | a copy and 2 reboots | 3,079,216 | 131 million | 833 s |
| 5 | fixed | 1 | 1 | a permit | 2 reboots, an old disk and a cut | 17,251,265 | 570 million | 1,095 s |
| 5, strict | fixed | 1 | 1 | | 4 of: 2 old disks, 2 cuts, a reboot | 13,866,116 | 174 million | 213 s |
| 5 and a spare | 1 preemption | 1 | 1 | a move | a cut | 778,272 | 28 million | 171 s |

No one search has every order and every kind of event. Three members with a preemption, two campaigns, a permit and two faults of any kind were stopped unfinished, after 30 million states. So were two in any order:
five members with a write and a reboot (164 million), and a move with a campaign (74 million). The split brain among five
members needs a copy, two reboots and two cuts, which no search above has together; a story in the simulator covers it. `go test` runs eight worlds of 2.4 million states in all, in about 45 s of CPU.

What bounds it is the number of local states. Much of that is history that decides nothing, such as batch numbers and stale hints. Leaving those out of the fingerprint would be the next gain, and the first place where it could be wrong.

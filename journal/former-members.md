# Former members: only witnesses count, and the cluster decides the rest

## The problem

Two fault runs on real processes lost acknowledged writes at cc079a9.

1. A node died and its slots were rebuilt elsewhere. Later another member's disk was declared lost. Then the dead node returned, beside
   the third member on an old disk. By their outdated header they were "every member": two present and one lost. They founded the slot
   again and overwrote the healthy one. No two faults had overlapped.
2. `regrid recover` told each node to override for itself. A former member and the true survivor each held a header that had lost its
   majority, so both became owners, and the stale copy could win.

Both have one cause. "At most a minority of the members is bad" is a promise about the **present** members. The takeover applied it to
whatever header the candidate had, and among former members faults add up without limit.

## Options

These were argued, and only the last was built.

| Option | Why not |
|---|---|
| A lost member counts only until it is drained | It may stay undrained for other slots, and a wiped member does the same harm. |
| An empty member agrees only if the placement names it | A node that returns is given its old places back, so the placement names exactly the stale set. |
| A weak takeover also asks the placement | The same, and the returning nodes may have an old map. |
| Refuse a second owner of an epoch | The fork need not use the same epoch, and serves stale reads before it meets anyone. |
| Recover overrides only at the holders of the highest header | It mends the second run alone, and is stuck if only former members have a copy. |
| **Only witnesses count in the core. Anything less needs a permit, worked out from all nodes.** | Chosen. |

A witness has had a grant in the slot, so it has held all of it. Any majority of witnesses of any header, however old, meets the
majority that replaced that header, unless one of them has been put back to an old disk. So the core's rules need to know nothing
of former members. What they no longer cover, a majority plus lost or empty members, needs to know that the header is the newest, and only
a survey of the cluster can tell. The same survey serves `resume` and `recover`, in one pure package that the simulator runs too.

The cost: with three replicas, a power cut beside a dead or empty disk now waits for a survey, which runs twice a second, and for the
operator if two or more other nodes are silent.

Details that turned out to matter:

- A permit names incarnations. One that arrives late then says nothing about a disk that was put back meanwhile, and needs no timer.
- A salvage changes the members with no joint phase, so an older header could keep a quorum beside it. Promising to a salvage therefore
  erases the grant. This is by argument; no seed was seen to need it.
- A disk that is shown to be old erases its grants at start-up. That is all that the core knows of signs.
- A slot that is founded again starts above every promise that any node reports. With the fixed epoch 2^30, a node that had dropped the
  slot after an earlier recovery silently refused.

## Why the simulator had missed it

Every fault ended within 3 s, so no node outlived its place, and `recover` was in one story. Sagas keep nodes away. Three versions were
run on the old core, with disasters and `recover` left out so that only the first fault could show:

| Sagas | First fault found |
|---|---|
| An even mix of chapters | none in 2,500 seeds |
| Faults aimed at an absent node's fellow members, and snapshots taken as it leaves | 1 in 2,500; with longer partitions, none in 2,000 |
| Also: three themes a saga, between absences and homecomings | 4 in 1,500, first at seed 273 |

The second fault was easy: seed 54 with the even mix, and with the last version seed 7, and 33 failures in 1,500. Since the first stays
rare, its planted mistakes are caught by a story, which no change to the core makes stale.

On the new rules, the first 3,000 sagas found two faults of the fix itself:

- Nodes answer a survey at different times. A slot that moved meanwhile seemed to have lost its majority. The operator's commands now
  survey twice, and skip a slot whose newest header has changed.
- An owner resigns only to its members. A former member that believed in it opposed every campaign for good, and a salvage needs all
  holders. A node that opposes a pre-vote now checks its supposed owner.

A run of a million seeds found that comparing the newest header is too little (seeds 30241389 and 30551944). A member that was being
refilled answered just before its grant, and another just after it had then lost its data. A grant need not change the header's ballot,
so `recover` saw one witness of three where there had always been two. The salvage would have merged both intact copies, but the operator
was told that writes might be lost, and was pointed to a backup. Now each node's account of the slot, and each voter's incarnation, must be
the same in both surveys. That is the double collect of snapshot algorithms: the answers then all held at one moment between the two. A slot
that is skipped stays without an owner or finds one by itself, and in the first case the command fails and can be run again.

The same run left a former member holding its slot for good (seed 30078895). Its fellows were lost or empty, so only the placement's nodes
could dismiss it. A campaign asks only nodes that are heard, and kept links to the others for a second. Their coming up restarted the slot's
waits, so the next campaign to ask them came just after they had lapsed, again and again. No answer was wrong, but the copy was never freed.
A failed campaign now keeps its links until the next is due, however late that is.

## What is left

A snapshot from a time when a slot had one member, as just after a salvage by a lone survivor, is a majority by itself.

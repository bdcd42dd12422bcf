# A check of held slots, collection and the start-up

By a model that wrote none of the code, on real processes and three cores.

## Method

A load kept an exact model of its keys: counters, values of up to 1 MB that it set, edited and deleted, and expiries that it raced with `PERSIST`. It also wrote keys that lived for under a second, to keep the collection busy.
It retried each write by its id, sent old ids again, and read everything back at the end. Keys that were written once beforehand were counted in an export.
With a node's data file put back to an earlier copy, it reported 1,091 violations. A second checker, with leases, watches and lists, ran on loop devices that drop unsynced writes at a reboot.

## Found

| Fault | |
|---|---|
| [A removal that was held back crept on](bugs/held-removal-creeps-on.md), toward full nodes | Fixed |
| [`recover` filled the nodes that were left](bugs/recover-fills-the-survivors.md) | Fixed |
| [A removal that clients outgrew waited without a reason](bugs/outgrown-removal-waits-in-silence.md) | Fixed, if the leaving node runs |
| A restart of a leaving node, of one second, counts as its loss. The others then took 7,000 held slots, and went from 75 to 90% | The manual now says so |
| Before `upgrade finish`, `--cancel` gets "unknown request" if it asks a node of ed15fc2 | Left |

**A slow hand-back.** The 1,075 slots of [a zone's return](zone-loss.md#the-way-back) are one survivor's share of one thawed node, so the cause lies with one link. A build that printed why slots were withheld never named a narrow link in five thaws.
But a thawed node often cuts one of its new links as silent, within 0.3 s. That survivor counts a second loss, and it alone doubles the node's probation. Under overload 8 of 14 thaws had such a loss, and one had two on one link, which makes 8 s.
Nine timed hand-backs took 6 to 8 s, so the 10 s themselves were not seen.

## Held

| What | How much |
|---|---|
| Kills of one node or all, some during the start or with the marker removed; one and three replicas; 1 to 8 workers | 169 kills, 704,000 modelled writes. No write was lost or repeated, and no receipt or key went early |
| Of those, with each start on ed15fc2 or this release at random, then all on ed15fc2, then the finish | 71 kills |
| The second checker, with kills and reboots of some or all, and nodes joining and leaving | 75 faults, 3.2 million commands, no violation. Answers took up to 1.5 s in one run of four, which shared its cores; alone, none took over 1 s |
| A partly released removal through a power cut, `resume`, `--cancel`, a join, and kills of each node | It ended, with all keys |
| `recover` with held slots, with three replicas and with one | It ended, and lost only the slots that it listed as empty |
| Three hash tags, each over a fifth of a node's limit, one under heavy writes, from 4 nodes to 6 to 3 | It ended; the longest wait was 54 ms |
| Waves of three joins, from 6 nodes to 24 and to 39; then five removals, two cancelled, and a repair | Healthy 14 and 21 s after the last join |
| A join to a full cluster of 5, and of 8; a removal that the disks hold back, until keys are deleted | Each ended |
| A join and a removal under way while nodes go back to ed15fc2, and at `upgrade finish` | Each ended |
| A mock cgroup whose limit falls from 1 GiB to nothing, and rises again | Writes got `OOM` and reads went on. The process shrank from 257 to 190 MiB, and then stayed over its budget of 128 |
| The scripts of 26 earlier faults of disks and operators' commands, twice | 25 pass. The one for a failed write on Btrfs cannot make a write fail, on ed15fc2 either |

The simulator found a lost part of a large value in the carry, in builds on which some of these kills had run. They had not shown it, so they are weak evidence for rare paths.

## Not tested

A real cgroup; more than 39 nodes; more than about 100 MB a node, and so the speed of the start-up; collection at its full rate; partitions during a held change; more than eight holds at once.

# Dropping peer protocols 3 and 4

## The problem

Release 5 ran beside releases 3 and 4, and tried to give its own guarantees while it did. Eighteen of the 28 bugs about older releases arose where its rules for old disks met a node that knew none of them.
One stayed open, and lost a write: [a replaced disk that counts again](bugs/old-node-counts-a-superseded-original.md) on release 4. Every new format would have had to be right beside three earlier ones.

**The rule now:** a release runs beside the one before it, once that has finished its own upgrade. Until the next finish the cluster promises what the older one did. Data of every format still opens.

## Old releases live on in data, and in protocol 5

A model that reviewed the design deleted the code once as a trial, and met four traps. So the fixtures came first: format 5, and clusters of three nodes in formats 3, 4 and 5, of which one node had missed the last writes.

| Trap | What was done |
|---|---|
| `release.Oldest` also bounded the identity file, so no old directory opened | `release.FirstMap` does that. |
| An old directory starts at its old version, and would write by the new rules under the old label | The cluster is raised to 5 before any node links or commits. See below. |
| A cluster holds disks whose past an old release has erased. Without their doubt, the simulator loses a write. | That half of `paxos/upgrade.go` stays, and so do the old fence and the reader of plain sectors. |
| Release 5 says that it serves each slot in which it may count, also after its finish. Unless that is undone, `resume` finds nothing to do. | This release makes no such claim, and still undoes theirs. `TestResumeWorksThroughEitherRelease` has both directions. |

## When to raise an old cluster

| Option | Against |
|---|---|
| Each node at its start | An operator who restarts one node on the new binary, as in every earlier upgrade, could not take it back. |
| Once a majority runs this release, as formats 1 and 2 were raised | It leaves the lost write. A copy and n2 are raised and save a write. The original and n3 still have format 4, and release 4 counts them as a majority. |
| By a command | A stop of all nodes is an outage already, and would last until someone had read the status. |
| **Once every node has stored that it cannot go back** | A node that is down holds the cluster up, until it is started or declared lost. |

I first chose the majority, and saw the hole only on going through the known issue's story. A trial build with that rule then served the old value, with the real release 4. The last option is the first step of `upgrade finish`, so it cost little code. The map is then raised past its register,
as `recover` does, since that register cannot be read until nodes link. It goes to 5 and not to 6, so that every path ends with the same `upgrade finish`, and with a way back to release 5.

While it waits, a node tells the others that it runs at protocol 5. Their status then says that versions differ. If it told its map's version, they would blame the network.

## A fifth trap

Until its finish, release 5 doubted *every* disk that a header had named after its last grant, since release 4 names an original too soon. Afterwards it doubted only a disk whose past was erased.
A cluster that comes straight from release 4 skips the first phase. An original that had never rebooted, and that release 4 had named, would have counted in a plain `resume`.

So the store treats each start on a file from before format 5 as a reboot that has erased its past. That turns the case into the one which is handled already, and the doubt ends slot by slot with the next grant, and not
at a finish. It also closes [the lead](bugs/finish-excuses-an-original.md#what-is-left) that a finish may end a doubt too early, for clusters that come this way. It costs nothing new: all nodes must be there anyway, and all members serve unasked after a reboot.

## Measured

`BACK=5 scripts/upgrade-under-load.sh` took five nodes of release 5 forward, all back, forward again, and finished, at 10,000 operations a second. The nodes shared three cores of a busy machine, and each row is one run.

| Cluster | The 15 restarts and the finish ended at | Failed | Wrong | p99 | Longest wait |
|---|--:|--:|--:|--:|--:|
| Unsharded | 80 s | 0 of 1.1 million | 0 | 17 ms | 162 ms |
| Sharded | 72 s | 0 of 1.1 million | 0 | 20 ms | 177 ms |

At twice the rate, with the generator on the nodes' cores, it was starved and fell 20 to 36 s behind. One of those two runs had 13,566 timeouts, and neither had a wrong answer.

## What went

Hiding trust from old candidates, reserving slots, permits by proxy, the old forms of ids, unsealed frames, permits without a ballot, and the fault run's allowances for all of those.
The store can still write formats 3 and 4, but only for its tests, which crash such files at every step and then read them.

## What no release can prevent

Release 4, started on the originals of a whole majority, serves what those held before they were copied. That is an old program on old data, and this release's nodes refuse to link with it.

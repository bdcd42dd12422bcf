# Upgrading one node at a time

## The problem

Both releases before this one needed every node stopped. The handshake demanded an equal version of the peer protocol, and a node relabelled its file as soon as it
had linked with a majority. That is a poor fit for a service that is bought for its availability, and this release changes both the protocol and the format again.

The constraint is the binary that is already out there. 8df9e75 cannot be taught anything, so its habits were read first:

| 8df9e75 | So a new node must |
|---|---|
| Refuses a hello whose version is not exactly 3 | Say 3, and offer nothing else in the hello |
| Ends a link on a message that it does not know | Send none, not even to find out |
| Refuses a label above 3, and takes an unknown record for damage | Keep the label, also on a file that it makes itself, and store nothing new |
| Decodes the cluster map into its own struct, and writes that back when it edits | Keep no new setting in the map, where an old steward would drop it in silence |
| Calls a cluster unhealthy if two reports name different protocols | Report the version that it *runs at*, and put the newest that it knows in another field |

The last would have been easy to miss. The first draft reported 4, and an old `regrid status --wait`, which is what paces a rolling upgrade, would never have returned.

## Options

| Option | For | Against |
|---|---|---|
| Each link agrees on the lower of its ends' versions | No step for the operator | The old hello has no room for an offer. It says nothing of the stored format, so there is no way back. Every pair of versions would need testing. |
| A set of feature flags in the map | Features could be turned on singly | 2^n clusters to test, for one release back |
| Finish by itself once all nodes are new | One command fewer | It takes the way back away just when the operator starts to watch the new release |
| **One version for the cluster, in its map, raised by a command** | Two states to test. The way back lasts as long as the operator likes. | Gains that need the new version wait for the command |

None but the last was built: the first three fail a requirement, so there was nothing to time.

## What was built

`release.Version` covers the protocol, the format and the map together. A node always *reads* both versions, so the version only decides what it *sends and stores*. That is why
the news may reach nodes in any order, and why links need not be broken for it. A new link needs equal versions at both ends, which is what shuts the old binary out. A node that
restarts in the second before it hears the news waits for the gossip, which does not go over links.

- The disk is told before the engine, and raises its label before the next commit, so no new record lies under an old label.
- The map's own `format` field carries the version, since 8df9e75 already refuses one that it does not know.
- The identity file takes the map's format. Without that, the old binary would have called the file *damaged*, and advised emptying the directory.
- `finish` needed a fresh answer from every node ([no longer](absent-nodes.md)), and checks in the edit itself that no node has joined since. A node that goes back in that very moment is shut out, and loses nothing.
- `init` refuses a founder of the old release, which could not read the first map.

## How it is checked

- A third of the simulator's seeds start at the previous version, and are raised in mid-run, node by node. That tests the new code against itself.
- `regrid chaos --previous-binary` has the real old binary found the cluster, and starts each node on either release at random, so every fault that restarts a node is also an upgrade or a way back.
  One rule gave all combinations, where a kind of fault for each would have given few.
- An end-to-end test takes all nodes back at once, so that the old release serves only what the new one stored.
- `scripts/upgrade-under-load.sh` times it under the rush.

## Measured

The first run was at half the rush's rate, on two cores a node, while builds shared the disk: five upgrades, one way back and forward, and the finish took 45 s. No operation failed, and the longest
wait in that time was 59 ms. The 50 s afterwards, with no step in them, had waits of 125 and 148 ms, so on that machine the shared disk hid the upgrade's cost.

On a quiet machine, under the whole rush on four cores, the same steps took 44 s, with no failed operation and a longest wait of 45 ms (one run).

**Removals in a mixed cluster were slow.** Twice a fault run with both releases gave up on a removal that was still moving after two minutes, at about 140 slots a second. Both were short of CPU, one with
six nodes on two shared cores. No answer was wrong. The mix was [not the cause](moves.md#moves-on-starved-cores).

## Two fields that do not wait for the finish

A pulse's `usual` and a load's `calls` are sent at any version. Release 5 reads both messages with a plain `json.Unmarshal`, which skips them, and it neither stores nor passes on either message.
They feed only the steward's measure of heat, which no node asks for before the finish. So a gate would change nothing.

## Three releases in one cluster

Release 7 upgrades clusters of versions 5 and 6. So a cluster of version 5 can have nodes of three releases, and release 6 can finish its own upgrade there. Its last two calls do not say which version they mean.
Only raising `release.Current` would have had a new node take them for a finish to 7, and carry that through beside release 6. This was seen by reading, before it ran.

- Each version has its own names for those two calls.
- A node takes up a stopped finish at the version that it stored, and begins no later one until that has ended.
- "All finishers are bound" is remembered with its version. As a flag, it would have let links with release 6 outlast the next finish.

`TestAFinishByRelease6EndsAtItsVersionAndExcusesNoLaterOne` has all three.

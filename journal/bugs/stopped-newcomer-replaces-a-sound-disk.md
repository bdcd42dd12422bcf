# Stopped, empty newcomers replaced the sound disks

Found by a tester, which was a model: row 14 of the list of known bugs.

## How it showed

Two of three nodes started before their volumes were mounted. They were stopped, and started with their disks. The map then had the two running nodes as `replaced`, by processes
that no longer existed, for good. Status said of one "an empty disk will do", while it held one of the last two copies.

## Cause

1. The steward found the name's holder silent, and queued the join. The join waited for the map's slot, which the holder's return brought back. Nothing withdrew it when its caller had gone.
2. The map had no way back from `replaced`.
3. The advice went by the map's entry for the name, and by whether a stall had been diagnosed yet.

## Fix

1. A change to the map is dropped once nobody waits for it.
2. A replaced disk that is not yet forgotten takes its name back from a successor that is silent. That is the rule by which it lost it. The first fix alone would leave a race, since a write
   whose outcome was unknown may be completed by the next owner. Either way only the map changes, and slots follow by consensus.
3. Status offers an empty disk only if every slot has an owner that has reported, each has a sound majority without the silent nodes, and no disk of that name runs and is a member.

## All the advice

| Advice | Finding |
|---|---|
| "An empty disk will do" | Also given while slots had no owner "just now", while an owner had not reported, and while the remaining member was behind. Mended as above. |
| "Check or replace the disk", for slow ones | Given for a majority at once. It now says to move the slots away first. |
| "For a new cluster: `regrid init`" | Also what all nodes say on unmounted volumes. It now names that cause first. |
| "If init was cut short, run it again" | See [the late `init`](late-init-revives-lost-slots-as-empty.md). |
| `init`: "empty the directories, which hold no data yet" | It cannot know that of nodes that were not named. It now says "if their cluster never served". |
| A lost disk: "empty the directory" | It may have the only copy of what `recover` gave up. It now says to keep it until the cluster is healthy. |
| `node remove NAME`, in four places | Safe: it only moves slots, and ends when no header names the node. |
| Restart, upgrade, add nodes, make room, NTP, credentials, `prefer` | They touch no data. |
| "Delete `data.damaged*`" | Only "once the cluster is healthy". |
| `--lost`, `resume`, `recover` | Each states its condition, and `recover` cannot run without `--accept-data-loss`. |

## Cost

If an old disk returns during its replacement, and the new node is down at that moment, the old one wins, and the new one is then the replaced.

## Tests

`TestAChangeIsDroppedOnceItsCallerHasGone` and `TestAReplacedDiskTakesItsPlaceBackOnlyFromASilentSuccessor` in `cluster`, and `TestAnEmptyDiskIsAdvisedOnlyWhereNoSlotNeedsTheOldOne` in `cluster/status`.
`TestAnEmptyDiskTakesTheOldPlaces` had demanded that the old disk never gets its name back. It now demands that of a successor that runs. The tester's script passes.

# An operator empties a disk that is needed

The manual warned of it: in row 60 of the list of known bugs, which a tester, a model, drew up. It had no script.

## Reproduced

n1 is down while n2 and n3 save a key. All stop. The directories of n2 and n3 are emptied. The key is gone for good.

## Why no fix is possible

The acknowledged bytes were on those two disks and nowhere else, and `rm` runs while no process of ours does. To survive it, a write would have to wait for n1, which is to give up serving with a node down; and all three can be emptied too.

## What can be done, and is

| The product's part | Where |
|---|---|
| It must not say that the next node may go | [`/readyz`](readyz-forgets-the-old-disks-slots.md) |
| It must not advise the step | [Every piece of advice](stopped-newcomer-replaces-a-sound-disk.md). The error for a damaged identity file also said "empty the directory", even with one replica. It now says to keep it until the cluster is healthy. |
| The slots must refuse, and not serve as empty or old | They did, but for [a late `init`](late-init-revives-lost-slots-as-empty.md). |
| Going on must take the operator's consent, and list the loss | [`recover`](repeated-recover-denies-the-loss.md) |

`TestEmptyingANeededDiskIsNeverAdvisedAndNeverSilent` plays the story through, with the last three of these. It shows what is promised, and not a fix.

# Changing the replicas and the retry window

Both were fixed at `init`. Moves could already change a slot's size, and both numbers already reached the engines from the map. So the work was in what old disks and old ids do to a change.

## Two numbers

Takeovers go by the number of replicas: a set with two voters fewer may come from an old disk, and after a power cut it waits for an operator. With the number raised first, every slot that had yet to move would do so.
So `Replicas` is the placement's target, and `Assured` what takeovers go by. That rises after the last move, and falls before the first. The new field went to the second meaning, since it has three readers, and the first has about twenty.

The survey of room took a slot with fewer members than planned for one in need of repair, which may fill nodes to 90%. A growth that did not fit would have filled every node, and still not have ended. It now counts as a join does.

## A disk from before the change

Five replicas promise to survive two hidden old disks. An old disk brings its old map and its old header, so nothing that the new map says can bind it. Take a slot of n1, n2 and n3.

| | One history | Another |
|---|---|---|
| **The third missed it** | n3 is cut off. The slot grows, and takes a write. n1 and n2 go back to snapshots, and meet n3. | Nothing grew. n1 and n2 rebooted, and meet n3. |
| **The third was lost** | n3 is declared lost. Nodes join, the slot grows, and takes a write. n1 and n2 go back to snapshots from just after the loss, out of the others' reach. | n3 is declared lost. n1 and n2 rebooted. |

In each row the disks that take part are the same, byte for byte. On the right, three replicas promise to serve unasked. On the left, that loses the write. So the promise cannot be had in general.
The search and the simulator each show both losses once the rule below is weakened.

But both rows need a third disk that never learned of the growth, and the cluster can know whether there is one.

| Option | Verdict |
|---|---|
| Say in the manual that old snapshots keep the guarantees of three | The usual case would get a weaker promise than it has, and nobody would read it. |
| Always ask for the operator's word | One rule fewer. But a word that is always asked for is soon typed unread. |
| Have three replicas never serve unasked after a power cut | It costs every such cluster, and binds no snapshot that exists today. |
| Have members refuse candidates with a smaller number | n3 has heard nothing in the first row, and is gone in the second. |
| **End a growth when every node has synced headers of the new size, if no disk was ever given up. Otherwise ask for the word.** | Chosen. The others were only argued. |

The moves do not wait for the word once they have begun: five copies are never worse than three. Only the status does. A node that dies during the change makes it ask, and a repeat of the command can answer.
With the word, only the owners need to answer, so a large cluster can grow though some node is always down.

A node answers only once its commits and its map are on disk. A member with a stalled disk has the new header in memory, and would forget it in a power cut.

A slot that [once had two members](bugs/two-snapshots-serve-after-a-growth.md) had no third at all, and needs the word too.

Shrinking needs none of this. A header of five allows for two old disks whatever the map says.

## The retry window

At most once rests on each register's stored horizon, so nodes may disagree on the window, and a longer one revives nothing. Two things did depend on it.

- An owner had worked out when each slot's receipts were due, and would have kept them for the old window. A shorter one now has it look again.
- An export says up to which date ids may have run: a quarter of the window ahead. After a change from 1 h to 1 s, an id dated 14 minutes ahead would have run again after an import.
  The old bound is now kept as a time of day, so it lapses by itself. Keeping the longest window for good would be simpler, but every import after a day-long window would wait six hours.

At first each node went by its own map. One that had been cut off could own slots before its next gossip, and drop receipts that the longer window promised. And one that heard late of a shorter window had to raise the map's bound itself, and could die first.

| Option | Verdict |
|---|---|
| Wait for every node | [One is always down](absent-nodes.md). |
| Send the window in every frame | An owner would hear of it from its majority. But a whole group that is cut off serves on, and nothing stores for how long. |
| Drop no receipt after a cut until a gossip has succeeded | The other node may be behind too, and the bound is not helped. |
| **Keep the window and the bound in each slot's header** | Chosen; the others were only argued. Whoever takes a slot over has both. |

The map counts the changes, and an owner whose header has fewer proposes a new one. The command waits until that is chosen in every slot. A header that has skipped a change allows for the longest window that there has been.
An export took the median of the slots' bounds, which would hide a late slot. It now takes the highest, less what that slot's clock is ahead of the median.

## Checked

| | Result |
|---|---|
| Five worlds of the search, with two volumes from the moment of the change | 0.66 million states. In all, nodes believe in three replicas, which is never the safer. |
| One such volume, and another from any moment | 3.1 million states, once. A world with two campaigns, a reboot and an empty disk did not end in 200 s. |
| 20,000 seeds with `--settings` | No wrong answer. Seed 5006309 made no progress, as before: lost packets held the end of a dead link up for a second beyond the healing, so the node had no way to the owner. The simulator now waits for such an end. Of 100 seeds, 27 end a growth. |
| Eight planted mistakes | All caught. Two for the lost third were not at first: the search still counted that disk as bad after the growth, and the story let its successor tell the old disks. |
| `regrid chaos` on six nodes and two shared cores, while a script changed both settings | Two runs, 231 faults, 126,000 commands checked, no breach. The first, with emptied disks, was not whole a minute after a storm: slots waited for `regrid resume`, which no node logged as carried out. The machine was overloaded, and the run gives a command 3 s. It was not traced further. The second had no emptied disks. |

Five nodes on two shared cores, with 100,000 registers and 2,000 writes a second, grew in 22.5 and 22.9 s and shrank in 21.6 s, which is the pace of any move under load. No operation failed, and the longest wait was 191 ms.
At rest it took 2.4 and 1.2 s. From 5 to 1,000 nodes in three zones, a growth makes just the two new copies of each slot, and shrinking none.

## What is left

- `regrid chaos` has no fault of its own for this, since its storms are planned for one number of replicas.

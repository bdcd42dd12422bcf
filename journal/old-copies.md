# Old copies: what a disk can show by itself

## The problem

A rebooted node cannot prove that its disk is the latest. Letting four of five such nodes serve assumes that at most one disk is an old
copy *with nothing to show it*, so every restore that can be revealed widens what is safe. Three related faults were reproduced on cc079a9:

- With `--marker-dir` inside `--dir`, a copy of the directory brought its own marker, which vouched for it. An acknowledged write was lost.
- A cluster shrunk to one node set its damaged file aside, and the supervisor's second start replaced that with an empty one.
- A read error counted as damage, so a passing `EIO` threw a sound file away. A file that had vanished was not even logged.

## Dating the last write

A copy in new files has another inode and birth time. A copy written over the file has neither, and shows only in a change time that is later than the
node's last write. So the file must say when that was.

| Option | Cost | Why not |
|---|---|---|
| Compare the change time with the modification time | none | `cp` without `-p` and `dd` set both to now. |
| A time in each commit's header | 8 bytes a commit | Two header sizes in one file, for good. It also misses the changes that are no commit, such as `fallocate` on a full disk, and a torn commit after an idle hour would look like a restore. |
| **A lease in the stamp**: "this run may write until T", renewed before any change when under half is left | one more block a second, inside a sync that happens anyway | Chosen. A restore within 2 s of the copy's last write goes unseen. |

The first two were argued and not built. The lease lies in bytes of the stamp that older builds ignore and blank, so it needs no new format, and survives
a trial upgrade. Its cost is below the noise of this disk: three alternating runs of 8,000 commits of 2 KiB gave means of 287, 235 and 271 µs before, and
308, 177 and 171 µs after (0.5% steal, and other work on the disk).

The lease reads the kernel's clock and not `time.Now`, since the kernel dates the file. A clock that steps back also renews it.

## False signs

A false sign costs availability: the node counts as absent until others have refilled it. Twelve power cuts and reboots of three or five nodes under
load, on ext4 with the journal dropped, gave 57 starts without a marker and no sign. `chown` cannot be told from `cp -p` over the file, so it is a sign; we took
that over missing such restores. A marker that vouches overrules every sign, since it proves that no commit is missing.

A missing or damaged file carries a sign too. The sign is stored, because after the first start the file's identity is its own again while its data is still old.

## The marker's place

Refusing a bad `--marker-dir` would stop nodes that ran before. Going without a marker is always safe, so the node does that and logs why. The test
for "inside the data directory" walks up by `..` and compares inodes, so links do not fool it.

## Raising the format

Relabelling at start made a trial of one node final. Relabelling at the first commit is not enough either: a node commits by itself when its window is too large, and
two upgraded nodes of five can talk. So a commit to an older file waits until the node has links to a majority of some slot in the map, and links need
the same protocol. We go by the map and not by the slots' headers, as a recovery changes the map first. With both released binaries, one node of three was upgraded,
ran for 3 s and went back with its incarnation.

## In fault runs

A storm must stay within what is promised, or a breach proves nothing. One disk that hides a loss is survived, but not together with `regrid resume`, which is the word that
there is none. So a storm has either one node that may hide a loss, or an operator who may resume at any moment. Truncation and flipped bits count as hiding, since
within the write lease they can pass for a torn commit.

`reboot-all-but-one` first starts the reverted node with only the two that missed the same writes. With a planted mistake (no old disk assumed), one such fault gave 290 breaches.
The simulator also found a false sign: its disk kept a change time whose write it dropped, which a journal's flush rules out. That was the model's fault.

## Peers' notes

Four of five may serve only while hidden old disks are very rare, and a reverted volume was always hidden after a reboot. Now neighbours note each other's last commit.
[reboots.md](reboots.md) had three objections to that, and each shaped the design.

**It would add to every frame and commit.** A position travels as a postscript: a message that rides on the next frame to each neighbour once it has changed, and causes
no frame itself. Notes are stored in the seven spare sectors of the stamp's block, which a busy node writes each second anyway. In commits they would have been fresher. But an
idle node must store them too, and its commit would be news for its peers to store, without end. So a snapshot from the last second before a power cut stays hidden. Consensus
gained one method, and several engines in a node share one set of notes.

**A bare number misleads.** Commits that follow a revert soon pass the note, so a file holds its position as loaded, through restarts, until the node has caught up. A peer that was away
meanwhile has a note that is too high, and would condemn a sound disk at its next reboot.

| Then the position goes | Result |
|---|---|
| Into the next generation above all that peers have claimed | Built first. Seed 72000368, of the first 20,000 or fewer, gave a false sign: a copy of the node had reached the same generation, with more commits, at a peer that spoke a moment later. A wiped file has the same trouble with any peer that is away. |
| **To the time of day in microseconds**, or above any claim | No file commits that fast, so it passes its whole past and all its copies, unasked. A wrong clock can give a false sign, but never hides one. |

The simulator now fails a seed in which a disk that has lost nothing shows any sign.

**It costs a vote when votes are short.** Four rebooted members of which one is revealed now wait for the fifth or for `regrid resume`. Before, they served, and rightly, if that was the only
old disk. We could have counted a revealed disk as the one that is assumed. But volumes are reverted in batches, and of two snapshots the later reveals the earlier and may itself stay hidden. So it counts as absent,
like any other sign. The tests of a hidden old disk now hide it from the notes too (`store.HideFromNotes`), and the simulator leaves notes off in about half of its seeds.

## What is done while the node runs

A relabelling of an idle node's file put its change time past the lease, so the next power cut needed an operator. A node now looks four times a second, and renews its stamp. That alone would have
hidden an old copy that is written over the file of a running node, so the stamp also names the last synced commit. A deleted marker is written again at the same pace.

## A write that outlasts its lease

A fault run (seed 1246504167) stalled a disk for 2 s and then rebooted its machine. The kernel dates a write when it makes it, so the intact file had a change time beyond its lease, and counted as old.
With one disk really old and one empty, slots stayed down. One stall of shared storage could do that to every node. By its contents and times alone, such a file cannot be told from a copy that was written over it.

| Option | Verdict |
|---|---|
| A longer lease | Another threshold: a stall has no bound. |
| Renew after a write that was slow | `Tend` did that already. The usual order is that storage hangs, the process is killed, and the write lands after its death. |
| No sign if the run record says that the node was writing | Every copy of a busy node would hide. |
| Leave it to the peers' notes | They need a peer in reach that heard the later commits. |
| An extended attribute or a side file with the last commit's number | `cp -a` brings it along. |
| **A second file's change time, the *pulse*** | No copy can set that back. A sign now needs both times to be late. The node touches the pulse only while the data file is within its lease, so one stall can make only one of them late. |

Only the last was built. The pulse is touched four times a second until it has passed the lease of an idle node, and synced once a second, off the commits' lock. A clean stop deletes it, and without it the earlier rule holds.
So it does for a file of format 3, on which the previous release may have run since.

**The price.** A copy from the last 3 s before a crash, written over the data file alone, is now left to the peers' notes, like a snapshot. Before, it showed if the restore came 2 s after the copy.
Its sync forces a commit of the file system's journal. On ext4, the longest synced write in a window of 30 ms took 0.64 and 0.54 ms with that and 0.63 and 0.51 without (medians of 400 alternating windows, twice).
A rush of 200,000 a second on five nodes with one disk had a typical p99 of 3.3, 3.5 and 4.6 ms with the pulse, and 3.1, 4.2 and 3.8 without, at under 0.5% steal. At 1 to 3% it was 7.9, 9.7, 12.0 and 4.1 against 5.9, 6.0, 9.7 and 4.4, and in each pair
the run with more steal was the worse. XFS was not measured.
Two stalls in a row, of which the second lets the change time reach the disk without its write, can still give a false sign.

`TestAStalledWriteIsNoSign` stalls each change of a node's life in turn, and ends it at each of the next eight. Reading for it found a second case: a start blanked a torn commit before it renewed the lease.
The simulator now lets a killed process's stalled writes land late.

**The remedy that did not work.** In that run the status asked for `regrid resume`, and it left slots down. By hand, with one changed file, one copy and one empty file, it freed them all. But copies that do not count are used only
once *every* node has answered, and an emptied directory comes back as a new node, whose former self is silent. The status named silent members of the slot, and no other silent node. That is the likely cause, though the run itself was not traced.
A test now puts every combination of six states of five members, and three of another node, to both the status and `cluster/rescue`. In 81 of the 756 the status had advised a command that would do nothing (3915f7a).

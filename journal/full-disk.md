# A full disk: room to write everything once more

## The problem

On cc079a9, three 256 MB disks were filled with values of 50 KB until growth was refused, at 3,220 keys. After 500 overwrites of the same size every commit
waited for room, and no delete worked. The cluster could not be emptied.

A commit carries as many unchanged bytes as new ones. While data only grows, the window is about 1.3 times the live data (by arithmetic: the data grows e-fold in a
round of the slots). Overwrites take it to 2 times, which a reserve of an eighth cannot cover. And a slot frees nothing until its whole turn is done, so with all data under one
hash tag the window swings up to 4 times.

## Options

Each run filled the disks, overwrote every key four times and then deleted. The runs are single, but the outcomes are not a matter of speed.

| Option | Keys that fit, spread; in one slot | Deletes work, spread; in one slot |
|---|---|---|
| A reserve of an eighth of the window (before) | 3,220; not run | no; not run |
| Room for the window at twice the live data, and for one more copy | 1,500; 1,420 | yes; **no**, stuck after 1,500 overwrites |
| **The same, and a full node's commits carry eight times their new bytes** | 1,500; 1,420 | yes; yes |

The last also passed with 34,800 values of 2 KB in one slot, and on ext4 and XFS after a kill, with another file taking every free block.

Argued and not built:

- **Carry more, with the old reserve.** It is enough while data is spread, but not if one slot holds more than the reserve.
- **Refuse overwrites too.** Deletes and renewals are commits as well, and would use the reserve up more slowly.
- **Count the file system's free space instead of taking it.** Disks mostly fill through someone else's files, which would take that space.
- **Reserve only the largest slot's size.** That gives the old 2.25 times for spread data, but the store would have to know about slots, and the bound must also hold for data that
  piles up in the slots whose turns come next. It is the thing to try if disk space ever matters.

## The price

The file takes 3.25 times the live data instead of 2.25, and a disk is full at about half as many keys. Live data must fit in memory too, so we took that. The extra room is
allocated and not written. "Full" now follows the live data and not the window, so it does not come and go as harder carrying shrinks the window.

## Open

In 2 of 12 runs on crowded CPUs, a few plain `SET`s without ids got `UNKNOWN` in the first moments after the disks had filled. In the one run with logs, that was
within 0.3 s of all three nodes saying so, 22 ms apart. So it is no timeout. The likely cause is a change of owner, since a node that is full first hands its slots over. Deletes worked in all 12.

Renewals' receipts could still use the reserve up. [memory.md](memory.md) has the ceiling that ended that, for memory and disk alike.

## A full disk in a minority

Three nodes, of which one had a disk of 40 MB, took 60 MB of values, and then all were deleted. The small one had stored growth until no commit fitted. It stayed behind for good, while the status advised deleting keys.

| Option | Verdict |
|---|---|
| One full disk stops growth, as for memory | A log file on one machine would stop the service. |
| The owner leaves the member out | Deletes would not reach it either. |
| The member always refuses growth beyond some level | If it is then needed, the slot is down, deletes included. |
| **It refuses while a majority with room seems to serve without it, and only in an epoch in which it was swept** (39be0ea) | Its view can be wrong, as when another member is alive but untrusted. The owner then steps down after 1 s, and the next takeover brings it up to date. |

It begins at one and a half times the disk's limit, so a disk that something else has filled for a while still has every write. The same run now stops at 19 MB, and is healthy after the deletes.

The price is paid at a second fault, until the full member has caught up. In the engine's rig, a delete took 35 ms after another member's death, 66 ms after the owner's, and 1.07 s after another's reboot or stuck disk.

That left a change of owner, which brought the member that slot's growth, and bursts that did not fit in the reserve. The next section replaces this rule.

## No commit may lack room

Three nodes of 80ced39 took 60 MB of values, and then nine tenths were deleted. A small disk is a tmpfs of 40 MB. One run before and two after, on crowded processors.

| Small disks | Load | Before | After |
|---|---|---|---|
| One | 20 writers of 1 MB | still behind 40 s after the deletes | healthy after 1.7 and 2.8 s |
| One | 2 writers of 50 KB, and then the other two restart in turn | the same | healthy after 4.1 and 5.6 s |
| All three | 20 writers of 1 MB, in one slot | **no slot served, and no delete worked** | healthy after 2.4 and 1.1 s |

The last row was not known. The cause is the same in all: a node learned of its limit from a commit that failed. By then the states were in memory, where they cannot be taken back, and deletes stood in line behind them.

| Option | Verdict |
|---|---|
| Load the file again in the running process | That is a restart, with promises and votes to take back. It also needs room that may be gone. |
| Drop the commit, and write all of memory once it fits | The file may have no room left for that. Written in pieces, it is no state that an acceptor ever had. |
| Empty the disk, and be refilled | Three nodes that did so together would lose everything. |
| Accept only what the file has allocated | Exact, but a healthy node would refuse bursts of 2 MB. |
| **Accept only what the file and the file system have room for** | An acceptor may refuse anything, so safety is not involved. Only this was built. |

The store asks the file system four times a second, and after each commit that changes the file's size. From that capacity, `persist/room.go` keeps one rule: there is room to write all live data once more.

- Each step gets a third of what is left beyond that. A new byte takes its own room, one carried beside it, and one more in the next copy. Members refuse the rest and are caught up later. An owner puts large writes off.
- Before the room runs short, a *pass* gives every slot a turn without waiting for writes.
- Live data stops at two fifths of the capacity, the *brim*, which is 1.3 times the level at which a disk is full. So it always fits twice.

**The price.** A member at its brim takes no growth even when it is needed, as with memory. Of three nodes, one at its brim and one dead leave the slots that it has missed without a majority. Before, it took what it needed: by arithmetic that worked up to
about four fifths of the disk if the data was spread, and beyond that it stuck. The test that had a member take five times its limit ran on a disk without an end, and now runs on a real store, within the brim.
An owner that reaches its brim before it has handed its slots over refuses growth in them, though a majority has room: 1 to 43 of the 1,200 writes of 50 KB got `TRYAGAIN`.

That price was too high, and [the brim was moved](bugs/full-member-cannot-stand-in.md) to about three quarters of the disk for data in many slots.

### What went wrong on the way

| Found by | Fault | Mended by |
|---|---|---|
| A reboot in the new tests | The owner and the member at its brim were a trusted majority, so the takeover named no one. But that member could not be swept, so no header could name the rebooted one either. All three ran, and the slot was down. | A takeover whose trusted majority needs a full member waits for the others, and names them. |
| A reboot of real nodes | 109 slots stayed down all the same. Their takeovers had begun meanwhile, and counted each page that the full member refused as progress, so none ended. | Pages that follow such a refusal do not count. |
| A restart in the new tests | Half a turn of the only slot took room and freed none, and the restart began it again. | A pass puts each turn into one commit. |
| The same | Credit that was left after a pass began a turn, whose bytes began the next pass, for ever. | A pass leaves no credit. |
| Random steps of several engines | A pass ended early and another began, while an engine still carried for the first. | A pass runs to its end. |
| The simulator | The first engine held all the room while it spread its slots, so a healthy node refused a write. | Each engine gets a quarter. |

Beside the usual 9,000 seeds, 8,000 with full disks, full memory, reboots, and old, copied and empty disks had no failure.

### Deletes with ids at the brim

[A reader](fault-checking.md#a-reading-of-the-changes-since-80ced39) found that a majority at the brim refused the delete of any value under 300 bytes if it had an id, as all of our clients' do. Waiting did not mend that.
The level `Scarce` would allow them, but also overwrites, whose state can be a byte longer; members would refuse those, and the slot would stop. So there is a level for deletes alone, which frames name by a pair of flags that was unused.
Owners allow them while receipts take under 1% of the room, and members take them up to 2%, for those under way. Live data then still fits twice. Beyond that share a delete waits until receipts age out, as with memory.

### Many owners and one room

[A check](fault-checking.md#three-faults) filled five equal disks with bursts of large values. In 8 of 12 runs some slots were not served until keys in others were deleted. The rig had missed it, since it has one slot.
By reading, each owner put writes off only once it had proposed its own disk's whole allowance. But every member stores the writes of all five, so they reached the brim with proposed states still to take, and refused those for good.

An owner's window is now its allowance over twice the number of members. That is far above the usual window on a disk of ordinary size. The same filler then had no such slot in 7 runs: disks of 24, 100 and 280 MB, six sharded, one under kills and reboots.
The old build, run beside them once, still had its long wait. Only large writes wait for that window; bursts of values up to 8 KB had not shown the fault.

### Still open

- A burst larger than the reserve still waits for room if the file system's word was wrong: under a user's quota, or if another file took the space in the last quarter of a second.
- A turn stays in one commit only up to a quarter of the queue for the disk, 32 MiB by default. For a larger slot there is room for one restart in mid-turn, and only up to the level at which the disk is full.
- If a majority has small disks and the owner has not, it can propose growth before it hears that they are at the brim. That slot then waits for deletes in others. This was [later seen, and mended](bugs/bulk-load-wedges-full-disks.md#a-large-disk-beside-two-small-ones).

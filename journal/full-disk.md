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

Still open: a change of owner brings the member that slot's growth, and bursts of 10 MB, about the whole limit of that disk, did not fit in the reserve. The node then waits for room as before; after the deletes a restart freed it.

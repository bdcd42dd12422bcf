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

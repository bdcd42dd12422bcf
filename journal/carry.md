# Carrying less

## The problem

The file is a moving window of commits. To free its oldest, each commit carries some unchanged states along ([storage.md](storage.md)).
At cc079a9 it carried a byte for each new byte, whatever had been written meanwhile. A spread write cost 2,000 bytes on five disks, and the aim was 500.
Shorter receipts ([acknowledgements.md](acknowledgements.md)) remove most of that, but the carry doubles whatever is left.

## Options

1. **Carry less for each new byte.** The file grows in proportion, also for data that never changes, and so does the time to load it.
2. **Skip a record that has been written since the commits that are to be freed.** It needs the number of its last commit in each record,
   which is four bytes. By itself it skips nothing, since a turn used to free everything up to the present.
3. **The second, with a horizon that lags.** A turn frees only commits that are some way back, so a register in use has usually been written since.

We built the third (ad0b4fa). The lag is 96 bytes for each record held. A skipped record uses up some of the credit too, because looking at
it costs a cache miss: without that, one commit could walk the whole table.

## Result

A spread write takes 412 to 560 bytes on five disks in runs of 5 to 44 s, least in the longest. That is with the shorter receipts: the carry's
share of the gain was not measured alone. The rig shows 489 bytes against 757.

## What it costs

The file may be 3.25 times the live data, where it was 2.25 times. On a full disk the lag is dropped, and each commit carries eight times
its new bytes, so that deletes free space ([full-disk.md](full-disk.md)).

## What went wrong

A new slot first joined the queue of turns with the current horizon. A turn that was under way could then follow it with an earlier one, and
the queue's head no longer named the oldest commit in use. The simulator showed a node that could not load its file. A new slot now takes the
mark of the last in the queue, and the order is asserted.

## Small registers beside large ones

Beside 100 MB/s of 64 KB rewrites, small registers had a p99 of 10 to 37 ms, against about 3. With the data on a tmpfs they had the p99 of the same rush without the rewrites, 8.3 against 10.8 on a busy machine.
So it is the disk, which five nodes share. That takes 1.7 GB/s at most, and they wrote 0.85: commits of 574 KB and 2.4 ms, in place of 3 KB and 0.33 ms. About half is the carry, since large states move the window past two million small ones every few seconds.

Variants were switched each second in one run, at 170,000 operations a second on three cores a node. The p99s of single seconds, 3.5 to 20 ms, told nothing apart.

| | p50 of four seconds, in ms |
|---|---|
| As it was | 2.51, 1.81, 1.98, 2.35 |
| **Workers submit any commit that fits its extent** | 1.64, 1.74, 1.66, 2.94 |
| 0.53 bytes carried for each new one | 2.04, 1.54, 1.51, 2.03 |
| Both | 1.31, 1.42, 1.36, 2.48 |
| The first, and no carry at all | 1.27, 1.28, 1.21, 1.65 |

**A slower carry in the same window** (f63a999, removed). Large states cover the watermark's lag before any small register is written again, so I expected the lag to be useless there, and spent its bytes on a lower rate instead.
In the rig, that carried 16.4 MB where the lag carried 19.8, and the window peaked at 5.3 MB against 4.3 while the rate was changing. With smaller records it saved nothing. The lag is not useless: it also skips what the last turn has carried.

**The first seconds were the worst**, with a p99 of 20, 63 and 224 ms, because the file was growing. The first commit in a new extent was padded to its end, so that later ones change no metadata. When commits are large, that writes most bytes twice.
Now only a commit of under an eighth of an extent is padded.

**Both changes together**, in the whole rush on four cores, in turn with the commit before them, 6 s each. The padding was not timed alone. The spread is as large as the gain, and **the target of 1.5 times is missed**: the rush alone had 3.0 to 4.5.

| | p99 of the small registers, ms | Disk bytes a write | Steal % |
|---|---|---|---|
| Before | 1,073, 10.2, 15.6 | 6,956, 6,970, 6,230 | 17.2, 0, 1.0 |
| After | 22.1, 11.7, 6.4 | 5,805, 6,009, 6,050 | 11.5, 1.7, 0.1 |

**Not built: a second window for large parts.** That would take them, and their carry, out of the small commits. A writer of 16 KB had a p99 of 1.4 ms while others put 0.9 GB/s on the same disk, against 0.8 alone, so it would probably come near the target.
But a member's answer covers a whole batch and all earlier states of a slot, and a record must outlast those that it replaces. Both would have to hold across two files.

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

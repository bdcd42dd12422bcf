# Nine million values, and a lag that follows what it saves

## The problem

Five nodes on one machine held nine million values of 100 to 400 bytes, and took 360,000 operations a second. With no fault, 15 to 17 seconds of each run had a p99 of up to 3 s. The carry's bytes and its pacing were the suspects.

## The cause

**The one virtual disk that the nodes share slows down after a long burst, to less than they write.** They wrote twice what they had to.

| Evidence; 32 cores | |
|---|---|
| Three runs with 14, 25 and 28 slow seconds, and no steal | The p99 was 4 to 9 ms, until the kernel's time for one write rose from 0.1 ms to between 2 and 7. In the two bad runs the disk then took about 490 MB/s of the 570 offered, commits took 70 ms, and the queue grew for 20 s. |
| Plain writers, with no regrid; one run | They fell from 600 MB/s at 0.8 ms to 350 at 2.7, after 7 GB of fresh blocks. A second run, at 450 MB/s, did not slow down. |
| The same load on a tmpfs | One run had a p99 of 4 to 9 ms, but for one second of 50 and four with steal. So the carry's pacing is not the cause. Another stalled for 1.1 to 1.4 s beside 6 to 9% of steal, which is not explained. |

Each node wrote 112 MB/s for 59 of new states. Loading 2.6 GB took 5 GB, and the generator then loaded them twice more, as it does when it has given a write up. So the disk had taken 75 GB before the run began.

## Options

The watermark [lagged](carry.md) by 96 bytes a record, which is nothing beside 300. Each cell is the bytes written for a new one, and the largest window over the live data, in a rig with values of 270 bytes.

| | New keys | All keys evenly | Skewed | A hundredth of the keys |
|---|---|---|---|---|
| As it was | 1.90, 1.3 | 1.92, 2.1 | 1.94, 2.2 | 2.00, 2.4 |
| A lag of at least the live data | 1.00, 1.0 | 1.52, 2.1 | 1.87, 2.7 | 2.00, 3.1 |
| Half a byte carried for each new one | 1.43, 1.2 | 1.44, 2.9 | 1.46, 3.0 | 1.50, 3.3 |
| **The lag grows by what skipping has saved** (c123d887) | 1.01, 1.0 | 1.19, 2.5 | 1.56, 2.7 | 2.00, 2.4, after a peak of 3.2 |

The losers were one line each, in `lag` and `earnings`. A fixed long lag costs cold data room and saves it nothing. But the window is the lag and one round of turns, and a skipped record shortens that round by twice its size.
So the lag can take that much, which lets the next round skip more, and it falls back when nothing is skipped. Records of 20 bytes save nothing by that count, and their figures did not change, so the rush is carried as before.

A value in parts was never skipped. Now it is if all its parts are new enough, which [had a bug](bugs/installed-draft-counts-as-stored.md).

## Result

The commit and its parent in turn, for 36 s each. Time allowed only two runs of the commit.

| | Loading | Each node wrote for that | Slow seconds | p99 of the run, ms |
|---|---|---|---|---|
| Before | 101, 85, 79 s, in three passes | 14.9 GB | 14, 25, 28 | 190, 1,679, 2,114 |
| After | 15, 14 s | 2.7 GB | 1, 4 | 19, 25 |

**No run yet has every second within 25 ms**: the worst were 63 and 50. And the gain is from the shorter burst before the run. During it a node still wrote 114 MB/s, though it carried nothing: its file was growing, and the first commit in a new extent
is [padded to the extent's end](storage.md#how-to-write). That ends when the window has its size, which a run of 36 s does not reach.

## What is left

- Padding only while extents fill slowly would halve those bytes. But a commit into unwritten room is slower and needs the committer's thread, so that must be timed against the rush.
- After a restart every record counts as old, so by reasoning the window peaks near four times the data, once.

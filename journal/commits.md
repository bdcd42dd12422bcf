# Who submits a commit

## The problem

A commit went from the driver to the committer's thread, which slept in the write, slept in the sync, and then woke a worker. On a node whose CPUs
all have a pinned worker, each of those wake-ups waits for one of them. In a trace, the first took 2 ms at p99, and a fake disk that always took 0.4 ms gave commits a p99 of 3.2.

## Options

| Option | Outcome |
|---|---|
| A real-time committer, or a shorter kernel slice for it | Needs a privilege, and gave no clear gain in the operations' waits ([workers.md](workers.md)) |
| io_uring | Containers refuse it by default. Not built. |
| **`io_submit` with `RWF_DSYNC`, from the worker** | It takes 31 to 43 µs. The kernel signals the poller's eventfd, and the next step reads the result from shared memory. |

In the rush on two cores a node, switched each second within one run, the p50 was 2.0 ms with it and 2.5 without, and the p99 of four seconds each
was 2.9 to 3.7 against 3.9 to 5.8. Such a commit takes 0.45 ms, up to the step that sees it. [rush.md](rush.md) has the method.

## What stays with the committer

`RWF_DSYNC` makes only its own write durable. So `Store.Begin` takes a commit only if `Commit` would have made one small write and changed nothing else: no new extent, lease,
label or reserve, and no earlier write that still needs a sync. A test runs both ways on twin disks and compares them. In the rush, nine commits in ten qualify.

The write was also limited to 128 KiB at first. Beside large values nearly every commit is larger, and the hand-over cost each about 0.45 ms. Now any commit qualifies that fits its extent;
[carry.md](carry.md#small-registers-beside-large-ones) has the figures.

## When submitting blocks

A file system may sleep in `io_submit`, for its journal or because it has no asynchronous path. `RWF_NOWAIT` was not tried, since the kernel refuses such a write whenever the file's
times need updating. A slow call is no evidence either: it may only have lost its CPU, and then the committer would be worse still. So the writer counts its thread's
voluntary context switches, and stands down once it has been blocked for over a two-hundredth of the time.

The first version stood down after every such sleep. Even ext4 without a journal, the only file system measured, sleeps for 0.3 ms twice a second, which sent an eighth of the commits back to the committer.
The allowance is now saved up over a second. A node with one worker has [a stand-in](late-replies.md#late-replies) for the time that it is blocked.

## A write that outlives its process

A killed thread holds its files until its synchronous write ends. An asynchronous write does not hold the directory's lock, and the keeper keeps the address space that it belongs to.
So a quick restart could read the file, commit at the same place, and then be overwritten. This was reasoned, not seen. The write does keep the data file open, so that file is now locked too, and a start waits for it.

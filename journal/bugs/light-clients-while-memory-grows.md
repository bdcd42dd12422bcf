# Light clients are not spared while memory grows fast

Part of row 66; [first seen](../backlog.md#left) by the author of the backlog. **Reproduced as waits, and open.** It is in `test/known`.

2,000 clients made 500 values of 1 MB, with a short `SETRANGE` each, on three nodes that shared three cores with them. A light client got no error in three runs, but waited up to 0.44, 0.78 and 1.06 s.
The last was beside a compiler. With values of 1 KB, on the same crowded cores, its longest wait was 0.05 s.

**Cause.** An earlier profile had 43% in the kernel's clearing of new pages. An owner limits a step by an estimate from bytes, which cannot know that, and a member does not limit the accepts of a frame at all.

On four cores the longest wait was 0.13 to 0.22 s in five runs, and 0.51 in a sixth. It is no single stall: while the values are made, most commands take 60 to 150 ms.
A window of 512 KiB for costly operations, in place of 4 MiB, gave 0.10 and 0.14 s against 0.27 and 0.12. But it made a sixth fewer large writes, and would cost a long link far more, so it was not kept.

**Left to try.** Have the driver tell the engine how long its steps really take, and narrow the window for costly operations by that. It has not been tried: consensus has no clock, and the simulator would need a model of it.

**A later try** counted each byte as four times the work. The longest wait was 0.31 s, against 0.44, in one run each on two busy cores. That is within the spread above, and still over the script's 0.3 s, so it was not kept.
Neither run gave the light client an error or took a second. So this mostly misses a speed; only the run beside a compiler passed the promised second.

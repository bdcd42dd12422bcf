# Light clients are not spared while memory grows fast

Part of row 66; [first seen](../backlog.md#left) by the author of the backlog. **Reproduced as waits, and open.** It is in `test/known`.

2,000 clients made 500 values of 1 MB, with a short `SETRANGE` each, on three nodes that shared three cores with them. A light client got no error in three runs, but waited up to 0.44, 0.78 and 1.06 s.
The last was beside a compiler. With values of 1 KB, on the same crowded cores, its longest wait was 0.05 s.

**Cause.** An earlier profile had 43% in the kernel's clearing of new pages. An owner limits a step by an estimate from bytes, which cannot know that, and a member does not limit the accepts of a frame at all.

**Left to try.** Have the driver tell the engine how long its steps really take, and narrow the window for costly operations by that. It has not been tried: consensus has no clock, and the simulator would need a model of it.

# Hundreds of Python waiters in one process were served out of order

**Found by** a tester, which was a model.

**How it showed.** 800 asyncio tasks of one process stood in line for a lease, on a busy machine. They were served in the order 586, 568, 342 and so on, in two of two runs. Leases never overlapped.

**Cause, by reading.** Each hand-over wakes every waiter, so one pass of the event loop takes longer than a turn. A winner from far back then removed all the tickets before it, and [those never came back](passed-waiter-starves.md).

**Fix.** They come back, and are left more time. The tester's script then kept the order in four of four runs, though only five to seven waiters were served in its 20 s.

**What is left.** A process that is too busy for a turn can still be passed, as the recipe says. A hand-over among 800 such waiters then took about 3 s, where it had taken 2.5. Since [the owner keeps the line](../line.md), it takes about 50 ms.

**Test.** Those of the other bug.

# On a small budget, short pipelines of large writes were refused at once

**Found by** a tester, which was a model. It was [left by an earlier fix](small-budget-refuses-with-room.md).

**Cause.** A connection with little in flight may pass a full window. But a large command may use only half of the room for requests, which on a small node is the window. So it passed, and was refused.

**Fix.** It waits, as at a full window, and is refused only when its time is up. If held input already takes half of its own room, it is still refused at once, since connections would otherwise be closed.

**Cost.** Commands behind it on that connection wait too.

**Test.** `TestALargeWriteWaitsForRoomIfItCanBeHeld`. The script had none of 4,800 writes refused at once.

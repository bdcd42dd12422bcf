# Timers could stop beside a busy worker

**Found** by rereading 30ebe628, in which a pinned worker [yields without waking another thread](../hands.md). No run had shown it, and no release has it.

**Cause.** The thread that waits in Go's poller also watches the timers of idle processors. When it finds a goroutine there it runs that, and no other takes its place until something wakes one. A worker's `Gosched` had done so every 7 ms.
Without it, a worker that came from parking and stayed busy left those timers unwatched. In a node the next control message would have ended that. In a test, a timer of 100 ms had not fired after 30 s.

**Fix.** The first yield after parking is an ordinary one. So is every sixteenth, since another goroutine may take that thread into a long system call. That case was reasoned, and not reproduced.

My first test passed without the fix. It put a timer on every processor, and the worker's own then woke a thread for the rest.

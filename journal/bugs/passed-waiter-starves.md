# A lease's waiter that had been passed once could starve

**Found by** a tester, which was a model.

**How it showed.** Three Go clients took turns at a lease, and a fourth waiter was paused once for 0.6 s. It then saw up to 246 grants go to the others, and often was not served in 15 s. A waiter 15 to 40 ms from its node
fared the same with no fault at all. The recipe said "one that wakes comes first".

**Cause.** A winner removes the tickets before its own. A waiter without a ticket asked as soon as it saw the lease free, but so did the first in line, who knew nothing of it. The nearer one won each time.
And a waiter needs about two and a half round trips from a release to its request, so a far one missed each turn of 0.1 s. All four clients had this.

**Fix.** Whenever the held lease changes, a waiter looks for its ticket. If that is gone, it puts it back at the front, behind others that have come back. The ticket's first character then says how often it has been passed, and
those behind leave it 0.2 s more, twice as much each time, up to 6.4 s. So the time fits itself to the waiter's distance, and nobody has to measure that.

A dead ticket with 6.4 s would keep a free lease from waiters that each give up sooner, which is [an earlier bug](dead-waiter-blocks-a-free-lease.md) again. So one that gives up after a turn ends the extra time of those before it.

**What I rejected.** One fixed long turn for any ticket that has come back: a process that is paused often would hold the lease up for seconds each time. A first in line that asks without waiting for replies would not
depend on distance, but leaves several grants in doubt when it is cancelled.

**Tests.** The suite's `passed-waiter-returns` failed in every client before the fix, and `line-has-a-returner` in those whose output I read. `dead-returner` guards the exception. The tester's script passes: 0 grants to others, three of three times.

**What is left.** A far waiter is still passed once or twice before its time has grown. At 25 and 40 ms each way it was served after 2 to 7 grants, in about a second, where the tester's variant allows 5.

**Cost.** One more read of the line for each waiter and each change of the lease. A lease may lie free for up to 6.4 s, once, if a waiter dies after it has come back six times. Clients of earlier releases leave no extra time.

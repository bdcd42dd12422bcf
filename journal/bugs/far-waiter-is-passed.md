# A far waiter lost its turn

**Found by** a tester, which was a model (row K58).

**How it showed.** Each request of the first waiter took 0.3 s, and the second was served before it.

**Cause.** A turn was 0.1 s for all, and grew only once a waiter had been passed.

**Fix.** The owner notes the least time that a waiter has taken to ask again, up to 1 s, and adds twice that to its turn. A client that gets a new ticket asks again without waiting for a change, so that this is its round trip.

**Tests.** `TestAFarWaiterKeepsItsTurn` and `waiter-is-timed` failed before. The script passes.

**What is left.** A waiter that is suddenly slower than it was looks like a dead one, so it is passed, and comes back to the front. So can one that the present owner has not timed yet, which `test/known/bugs/untimed-far-waiter-is-passed.sh` shows.

**Cost.** One more write for each wait. A lease lies free for up to 2 s longer behind a dead waiter that was far.

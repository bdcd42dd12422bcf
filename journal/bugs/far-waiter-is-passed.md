# A far waiter lost its turn

**Found by** a tester, which was a model (row K58).

**How it showed.** Each request of the first waiter took 0.3 s, and the second was served before it.

**Cause.** A turn was 0.1 s for all, and grew only once a waiter had been passed.

**Fix.** The owner notes the least time that a waiter has taken to ask again, up to 1 s, and adds twice that to its turn. A client that gets a new ticket asks again without waiting for a change, so that this is its round trip.

At first a request was not timed at all if the lease had changed before it. Now the time since the first such change counts, which a waiter has taken whether or not it waited for that.
So waiters for a busy lease are timed too. `TestAFarWaiterIsTimedThoughTheLeaseChanges` failed before. The script passed as it was, with its renewal right after the first request.

**Tests.** `TestAFarWaiterKeepsItsTurn` and `waiter-is-timed` failed before. The script passes.

**What is left.** A waiter that is suddenly slower than it was looks like a dead one, so it is passed, and comes back to the front. So is one whose lease changes just before its second request arrives, as in `test/known/bugs/untimed-far-waiter-is-passed.sh`, or ends before that.
With today's requests no owner can mend this. It gets the very same requests at the same times from a near waiter that waits for the change and then dies, or that dies at once. That one must be passed after 0.1 s.

**That is no proof, so this part is open.** A second tester, a model, noted that a client could say that it did not wait. That was not built. It also saw a waiter 0.8 s away passed when the lease was renewed after 0.5 s, since the time counts from that change.

**Cost.** One more write for each wait. A lease lies free for up to 2 s longer behind a dead waiter that was far.

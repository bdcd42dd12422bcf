# A waiter whose join failed never got a place in the line

**Found by** a tester, which was a model, by reading. The suite's new cases reproduced it in all four clients.

**How it showed.** The write of the ticket was refused, as on a full node, or stayed in doubt through an outage. The waiter then had no ticket for as long as it waited. It asked whenever it saw the lease free,
so a near one jumped the line, and a far one could lose every race.

**Cause.** Only a ticket that had surely been in the line was put back, since one in doubt might still arrive and stand there twice.

**Fix.** Whenever the held lease changes, a waiter first resolves any write of its ticket that is in doubt, and then looks for it. One that has been in the line comes back to the front, and any other joins at the back.
In Python and JavaScript a failed read of the line no longer counts as an empty line here.

**Tests.** `join-refused` and `join-in-doubt` failed before, in every language.

**Cost.** One more read, and perhaps a refused write, for each change of the lease, where a waiter can have no place. A ticket that landed in doubt and was passed before its waiter saw it goes to the back.

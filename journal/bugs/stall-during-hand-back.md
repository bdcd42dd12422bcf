# A disk that stalls while slots are handed to it gives errors elsewhere

Part of row 53. Found by a tester (a model), with `stall-during-hand-back`. **Open; no fix has been tried.** It is in `test/known`, and still shows: 5 to 8 errors in each round, after 0.8 s.

**Cause, by reading.** A candidate sends its prepares before its own promise is on disk. The members follow it, and turn other candidates away while they hear it. It gives up only after a second.

**Options that were weighed.** To send the prepares after the sync adds one to every failover. To give up once the others have promised and its own disk has not would starve the one node that can win,
if that has a slow disk and is the only one in touch with a majority; it would have to hold for a first try alone.

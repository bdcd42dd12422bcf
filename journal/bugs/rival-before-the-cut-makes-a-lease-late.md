# A rival that is refused before a power cut makes a lease late, though one member never rebooted (open)

**Found by** a tester, which was a model. 80ced39 has it too.

**How it shows.** All three members hold 20 leases. One is frozen, and a rival with an id is refused. The other two lose power for 15 s. All are back long before the leases' time, and yet all 20 end late by the outage.

**Cause,** by reading. The refusal's receipt makes a new state. Its age is known then, so it does not [name the state before](refused-rival-makes-a-lease-late.md). The frozen member later gets it as a copy, from nodes that have lost its age,
and `dateOf` drops the exact date of the state before. No rival is needed: the tester saw the same when the grant's own receipt was dropped during the freeze.

**Why it is open.** No fix was built. The member cannot tell that the two states have one end: the same token does not prove it, since the lease may have been renewed. To guess would end a renewed lease early.
Every changed lease's head would have to name the state that set its end, apart from the mark for an unknown age. That changes the format.

**Test.** `test/known/bugs/rival-before-the-cut-makes-a-lease-late.sh`.

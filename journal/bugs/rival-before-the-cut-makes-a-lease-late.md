# A rival that is refused before a power cut makes a lease late, though one member never rebooted

**Found by** a tester, which was a model. 80ced39 has it too.

**How it shows.** All three members hold 20 leases. One is frozen, and a rival with an id is refused. The other two lose power for 15 s. All are back long before the leases' time, and yet all 20 end late by the outage.

**Cause,** by reading. The refusal's receipt makes a new state. Its age is known then, so it does not [name the state before](refused-rival-makes-a-lease-late.md). The frozen member later gets it as a copy, from nodes that have lost its age,
and `dateOf` drops the exact date of the state before. No rival is needed: the tester saw the same when the grant's own receipt was dropped during the freeze.

**Why format 5 cannot mend it.** The member cannot tell that the two states have one end: the same token does not prove it, since the lease may have been renewed. To guess would end a renewed lease early.

**Fix.** In format 6 a lease has [a term that other writes copy](../expiry.md), and the member dates the term. It needs `upgrade finish`.

**Test.** `TestAMemberThatMissedAChangeBeforeThePowerCutStillDatesALease`. The tester's script had 0 of 20 leases held 6 s past their time.

**Two leads went with it.** A lease that rivals asked for without a lull stayed late, since an age was told of one state, and that had been replaced by then (`TestRivalsWithoutALullMakeNoLeaseLate`).
And a short renewal during an outage kept the time that the outage had used up. The lease now keeps both terms (`TestAShortRenewalDuringAnOutageNeitherShortensNorLengthensALease`).

# A refused rival made a lease late by an outage, though one member had never rebooted

**Found by** a tester, which was a model.

**How it showed.** Two of three machines rebooted for 12 s while the third was frozen. After `resume`, a rival asked once for each lease, and was refused. The third returned long before the leases' time, and yet 100 of 100 ended 13 s late.

**Cause.** The refusal's receipt made a new state from a countdown that had missed the outage. The third could date only the state before. A key with an expiry that was written then stayed overdue for the same reason.

**Fix.** A lease's head, too, now names the state whose age was unknown, until it is renewed. A member that holds that state, or another that names it, knows that both have the same end, and dates the new one by the old, however it arrives.
If that makes it older than its sender thought, the member tells the others.

The same token and version would not prove the same end: a member may hold an unchosen renewal, and the chosen one of that version may have come later.

**Tests.** `TestAMemberThatRanOnDatesWhatWasWrittenWithoutIt` and `TestAMemberThatRanOnShortensNoRenewal`, each with a planted mistake. The tester's script passes.

**Cost.** Some ten bytes in such a head, and it waits for `upgrade finish`. An age is told of one state, so a key that is written more often than once a round trip may not be corrected until there is a lull.

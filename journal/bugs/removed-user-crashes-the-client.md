# The Go client and the agent panic when a user is removed while a node stalls

**Found by** a reviewer and a tester, which were models. Release 8 has it.

**How it showed.** A user was removed while one of five nodes stalled for half a second. The agent died of a nil pointer, with all other users' connections.

**Cause.** The courier dropped its ticket once no node took it. The stalled node then answered an old probe, and so was open again. Its "too long" asked for a repeat, and repeats went round `choose`, the only place that looked for a ticket.

**Fix.** Every attempt passes `Clerk.admit`. The loss of the ticket also drops the probes in flight, and no peer opens afterwards without a new one.
By reading, there was a second way to the same state among over 16 nodes: a peer that was shut only for a doubt of the path stayed marked so, and any late reply opened it. `shut` now clears that mark.

**Cost:** none.

**Test.** `TestAReplyThatAsksForARepeatFindsTheTicketGone` panicked before. `FuzzClerk` plays calls, replies of any status and age, bounces, tickets, tables and verdicts in any order, and checks the Clerk's counts after each. 66 of its 300 seeds failed before. The script passes.

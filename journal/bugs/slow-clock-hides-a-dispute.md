# After a power cut, one slow clock had expired keys served, and a write made that last

A lead from a tester, which was a model. A developer reproduced it on real nodes.

**How it showed.** All three return from a power cut of 20 s. Then one is killed, and another's clock is an hour slow. All 200 keys were served past their deadline. The 100 that got an `INCR` meanwhile still were with all clocks right and all nodes back.

**Cause.** A countdown was compared only with the earliest that the time of day may be. That is right for ending a key, but not for serving it. With no dispute in sight, a write sealed the countdown as sure.
The same happened if *most* clocks were slow at the write while a member was away, as before a time service has been reached.

**Fix.** A key whose age is unknown is overdue from its deadline by the latest time that it may be, and ends by the earliest. Whether a write marks the head no longer depends on what the clocks say: it does unless all have answered and the clocks agree.

**Tests.** `TestOneSlowClockOfTwoHidesNoDispute`, and the slow clocks of `TestWritesBeforeTheLastMemberIsBackMakeNoKeyOverdue`. On real nodes the 200 are refused while the clocks disagree, and gone afterwards.

**Cost.** A fast clock looks the same. So while no majority of clocks agrees, a key that a power cut has left without an age is refused from its deadline by the faster one.

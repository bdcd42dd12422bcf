# The roster recipe could not list 30,000 members

**Found by** a tester, which was a model.

**How it showed.** `Roster.Present` got "the reply would be too long".

**Cause.** It was one `ZRANGEBYSCORE`, and a reply holds about 1 MiB.

**Fix.** The script gives a page of `ZSCAN`, which misses no member that heartbeats meanwhile.

**Test.** `TestRecipesListARosterThatFitsInNoReply`. The script passes.

**Cost.** A list of over 128 members has no order, and one of over 1,000 is not of one moment.

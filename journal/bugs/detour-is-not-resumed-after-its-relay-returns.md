# A narrow link was kept after its relay had been away

**Found by** a tester, which was a model, in [the fix for one narrow link](one-narrow-link-is-not-avoided.md).

**How it showed.** The relay of a detour was killed or paused for 3 s. After about half of its returns it relayed nothing, and 30% of the small writes failed for 6 to 18 s or more.

**Cause.** A frame counted as slow only after ten round trips more, for TCP's sake on long links. The new direct link had a queue from its first frame on, which was taken for its round trip.

**Fix.** A race needs no such allowance, since a relay must win it anyway. The allowance now applies only to barring a node from slots, and goes by the least round trip of any link to that node.

**Test.** `TestALongNarrowLinkIsGoneRoundAtItsFirstSlowFrame`. In the tester's script, all of eight returns were without an error.

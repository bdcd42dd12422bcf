# An upgraded former member kept slots down

**Found by** a tester, which was a model, in [the fix for nodes of release 4](old-node-counts-a-superseded-original.md).

**How it showed.** One node is upgraded, and is then down for so long that its slots are rebuilt on the others. After a power cut it returns, and another node is declared lost. 9,011 slots stayed down, and status named no step.

**Cause.** It claimed to serve each slot of which it had a stale copy, so the members, all of release 4, gave themselves no permit. It worked those permits out itself, but kept only its own, and a former member gets none.

**Fix.** Until the finish, a node hands out the permits of the slots in which it does not count itself. **Cost.** None.

**Test.** `TestAnUpgradedFormerMemberHoldsNoSlotUp`, with the real release 4.

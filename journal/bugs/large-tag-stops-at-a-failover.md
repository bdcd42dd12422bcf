# A very large slot stopped if its majority needed a member that was far behind

**Found by** a tester, which was a model, at ed15fc2.

**How it showed.** A million keys shared a hash tag, and were written while one member of three was away. It returned, and another node died. All keys of the tag got `CLUSTERDOWN` for 2 to 5 s, on three cores of a busy machine.

**Cause.** A member's answers were cumulative for its slot, so it counted for no key until it had them all. The takeover first listed both copies, and the catch-up then sent one page at a time, each with a sync.

**Fix.** Such a member [vouches for single registers](../vouching.md), and the takeover lists nothing.

**Test.** `TestALargeSlotServesWhileItsMajorityNeedsALaggard`.

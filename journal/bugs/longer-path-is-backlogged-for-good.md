# After a path had grown longer, no slot was handed over it

**Found by** a tester, which was a model. It was a regression of [the fix for narrow links](narrow-link-never-catches-up.md), and never released.

**How it showed.** The round trip between three idle nodes rose by 130 ms and stayed so. `regrid prefer` then moved no slot in 50 s.

**Cause.** A link counted as backlogged if its answers trailed by 300 ms more than the least round trip that it had *ever* had.

**Fix.** It goes by the least of the last 5 to 10 s. The pacer's own estimate of the path would not do: it takes a link that sends few frames to be at rest, and a catch-up sends few and large ones.

**Test.** `TestAPathThatHasGrownLongerIsNoBacklog` failed before. The tester's script settles in 8 s, and both scripts of the narrow link still pass.

**Cost.** A queue that does not drain once in 10 s is taken for the path, until it does.

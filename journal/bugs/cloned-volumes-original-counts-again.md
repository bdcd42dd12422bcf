# The original of a cloned volume counted again

**Found by** a tester, which was a model, in the fix of [the superseded original](superseded-original-counts-again.md).

**How it showed.** As that, but the node moved by a clone of its volume. Plain `resume` lost the write.

**Cause.** A clone shows no sign, and keeps the line. I had let the rule by lines replace the one by grants, where each catches what the other misses.

**Fix.** A member that still quotes a grant from before the naming of another incarnation is superseded in any line. Takeovers and `rescue` share `Naming.Supersedes`. An owner cannot tell such a member from one that has rebooted, so every member is named only once it has caught up.

**Cost.** A rebooted member is trusted one round trip later. An original that has rebooted too took [another fix](rebooted-original-of-a-clone-counts.md).

**Test.** The clone in `TestASupersededOriginalNeverCountsAgain`, and its mistake. The new rule also covered for the mistake "a permit that outlasts its header", which a world with a reboot catches again.

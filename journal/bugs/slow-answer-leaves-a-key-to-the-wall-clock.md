# An answer that was slow to come left a key to the wall clocks

**Found by** a developer, by reading, and shown in the simulator only.

**How it showed.** A member is paused for 0.3 s while keys are set, and for another 0.3 s just after it has asked for their ages. Later it owns their slot, and all wall clocks jump an hour forward. The keys ended at once, though no machine had rebooted.

**Cause.** An exact age that comes over 250 ms late is stored as inexact, but its answer counted as "I know no better".

**Fix.** The member asks again.

**Test.** `TestAnAnswerThatIsSlowToComeLeavesNoKeyToTheWallClock`. My first two stories, with a rebooted member, did not show it, because a new link's first frames set what counts as its usual delay.

**Cost.** One more look through the slot.

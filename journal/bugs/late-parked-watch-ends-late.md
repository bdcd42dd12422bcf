# A watch that was parked late ended late

**Found by** the seed 70054379, which a model traced.

**How it showed.** A watch with a hold of 506 ms took 1.69 s, where 1.506 s is promised. Real callers hold for at most half a second, or at least a minute, and so could not meet it.

**Cause.** The owner's word that the watch stands came after the hold was over. The read that then takes the watch's place got a whole new deadline.

**Fix.** The time since the end of the hold counts toward that deadline, up to half of it. Without that bound, a pause of the node would fail every watch whose hold ends in it.

**Test.** `TestAWatchThatIsParkedLateEndsWithinASecondOfItsHold`, with its planted mistake.

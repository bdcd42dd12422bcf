# A renewal that seemed to add nothing could end early

Made by [the fix for a repeated `PXAT`](repeated-pxat-moves-the-deadline.md), and found by its author, a model, half an hour later, in the simulator: seed 903346, one of 7,000. It was not run on real nodes.

**How it showed.** After power cuts the owner took a lease to have 32 ms left, and a renewal for 21 ms was granted. The next owner ended it 6 ms later.

**Cause.** The renewal did not lengthen the lease as the owner saw it, so its proposal said that the end was the same. A member with a better date then kept its own, earlier end. The guess that I had deleted compared versions, and had been right here.

**Fix.** The end is the same only if no command has set or renewed it. That also deletes the exception for a repeated deadline, and its tolerance, which leaned on the owner's view in the same way.

**Test.** Two cases of `TestOnlyAnExpiryThatWasLeftAloneCountsAsTheSame` failed before.

**Cost.** A repeated `PXAT` that waits in paused members is dated by its arrival. If its owner dies, the key is [overdue](expired-key-served-while-one-is-away.md#the-second-fix) for the length of the pause.

# A repeated PXAT stored its deadline a millisecond late

Made by [the fix for leases that were late after a pause](lease-late-after-a-pause.md), and found by its tester (a model).

**How it showed.** `SET k a PXAT T`, all wall clocks step back a second, and `SET k b PXAT T` again. `PEXPIRETIME` then gave T+1. By reading, the shift quota then refused bookings after a repeated `PEXPIREAT`.

**Cause.** Members guessed from the deadline whether a proposal had left an expiry alone. To keep that guess right, the owner changed a value that clients see.

**Fix.** The owner knows, so it says so, in a spare bit of the proposal's flags. The guess and the extra millisecond are deleted. Earlier releases ignore the bit and never set it, so their proposals
are dated by arrival, which can only be late. That closes a second hole, seen by reading: an owner of release 4 added no millisecond, and a new member could have taken its new expiry for the old.

Keeping the sealed expiry for a repeated deadline, as the report suggested, is wrong. If the clocks were an hour fast at the first write and right at the second, the key would end an hour early.

**Tests.** `TestARepeatedDeadlineIsStoredAsGiven` failed before. `TestOnlyAnExpiryThatWasLeftAloneCountsAsTheSame` reads the bit, and has three more cases. The script then passed.

**What failed.** At first it said so too for [a renewal that added nothing](short-renewal-ends-early.md).

**Cost.** While an owner runs release 4, a pause makes its leases late as it did.

# A higher rate did not shorten a user's debt

**Found by** a developer, as a cost of [letting a large command run on credit](many-keys-never-fit-a-rate.md). After 16,384 keys at `rate=100` the user was refused for 164 s, whatever rate it was then given.

**Cause.** The debt is kept as a time, which a change of the rate left alone.

**Fix.** The commands that are owed are paid for at the new rate. At an unchanged rate the wait stays: to forgive any of it would let a user pass its rate with large commands.

**Test.** `TestADebtIsPaidAtTheNewRate` failed before.

# After slow clocks were put right, live keys vanished in a restore or a power cut

**Found by** a tester, which was a model.

**How it showed.** All clocks were two hours slow while keys got `EX 3600`, and were then put right. The keys lived on. But none of 100 was there after an export and import, nor after a power cut of a second.

**Cause.** The deadline, which stands in for the countdown in both cases, was fixed at the write, and did not follow the clocks' step.

**Fix.** While a countdown is sure and the clocks agree, a head keeps a *shift*: by how much the countdown ends after the deadline. A dump and a power cut go by the sum. When the time of day steps, the owner looks through its slots and stores the new shifts.
`EXPIRETIME` stays as it was set, since no bit tells `EX` from `EXAT`, and the quota recipe compares it.

A shift is never negative. Clocks that step back may be the wrong ones, and to follow them could end a key early that is safe now. So a key that was set under fast clocks is still late after a power cut or an import.

**What I missed.** `TestExpiryClocks` has the clocks an hour fast for one write, and right again after the reboot. The shift then hid the outage. So after a power cut it counts only if the countdown is nearer to the deadline with it than without.

**Tests.** `TestStepsOfAllClocksBeforeAPowerCutMoveNoExpiry`, with two planted mistakes, and `TestABackupHasTheEndThatTheCountdownGives`. The tester's script passes.
The planted mistake "a deadline by the slower of two clocks" is mended by the shift in its old story, so it has moved to one whose power cut comes first.

**Cost.** A step of all clocks by over 750 ms rewrites the head of every key with an expiry, at the pace of tidying. A power cut before that still ends the key early. So does one before `upgrade finish`, or with no room to store the shift; a backup is right in all three.
An export that is taken while most clocks are fast has deadlines that are as much later.

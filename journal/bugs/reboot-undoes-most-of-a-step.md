# A reboot that undid most of a step ended keys early

**Found by** reading: [an earlier fix](cut-after-a-step-ends-keys.md) had left it as a stated limit. It lost data.

**How it showed.** In a unit test, clocks that were half an hour slow stepped two hours forward, and were right after a power cut. A key with a minute left was gone at once. It was not run on real nodes.

**Cause.** The key's shift was left out, since the clocks were nearer to its deadline without it. The half hour then passed for an outage. Right clocks and an outage of half an hour leave the same disks, so the key can only be refused or ended.

**Fix.** The later of a key's two ends always has the whole shift. Leaving it out now gives only the sooner end. Between the two the key is overdue, and a backup has the later one.
That also removed the correction that judged each time of day with its own shift.

**Cost.** After a wrong step that a reboot has undone, keys are refused for the length of the outage, where they had ended on time.

**Tests.** `TestAStepThatARebootMostlyUndoesEndsNoKey`, which fails without the fix. One story of `TestStepsOfAllClocksBeforeAPowerCutMoveNoExpiry` now demands the refusal, and catches the old rule as a planted mistake.
The new refusal hid another planted mistake from its story, so that one got `TestAStepBackBetweenTwoPowerCutsIsRemembered`.

# A doubt stopped a cluster in mid-upgrade, and no command freed it

**Found by** a tester, which was a model, in the first form of [doubts](overwritten-data-file-hides.md).

**Cause.** The flag was a new field, which earlier releases could not be sent. So under `--automatic on` a doubted node said that it had never been trusted, to every takeover. `rescue` heard otherwise, and gave permits that could not be used.

**Fix.** The doubt travels as a grant without an epoch, which those releases take for none. No node says anything untrue.

**Test.** `TestDisksInDoubtServeTogetherDuringAnUpgrade`.

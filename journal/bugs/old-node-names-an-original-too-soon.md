# A node of release 4 named an upgraded original too soon

**Found by** reading, as what [the fix for upgraded candidates](upgrade-names-an-original-too-soon.md) left. I reproduced it with that script, and n2 on release 4: 34 of 8,000 keys were lost in one run of two.

**Cause.** Release 4 names a member before it has caught up, as a candidate and as an owner. From then on no header tells of the copy. It also erases a disk's past, so that an original which has rebooted under it cannot tell its own namings from the copy's.

**Fix.** An original's grant is older than its copy's naming, and than every later one, until it has been swept again. So until the finish, a member whose last grant is older than the header's naming is in doubt in that slot, for `rescue` and for a candidate.

That alone would put all electors in doubt whenever a takeover is cut short between its naming and its grants. So an upgraded candidate names those that it has found in no doubt at seq 1, which no other naming has. Earlier releases only compare that number. Such a naming of the member's own incarnation raises no doubt.

**Cost.** Until the finish, a sound member that fails between an owner's naming and its grant is in doubt in those slots. A bare majority that needs it then takes `--accept-data-loss`.

**Tests.** `TestAnOriginalThatAnEarlierReleaseHasNamedIsInDoubt`, `TestATakeoverLeavesAMemberInDoubtUntilItsGrant`, `TestATakeoverThatIsCutShortPutsNoMemberInDoubt`; the erased past in `TestASupersededOriginalNeverCountsAgain`, and the search's world of that name; three planted mistakes.
In four runs the script had 32 to 96 slots refused, and lost nothing.

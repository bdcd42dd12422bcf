# `resume` left a few slots down

**Found by** a tester, which was a model. f835d525 has it too.

**How it showed.** Two of five nodes missed some writes, all lost power, and those two came back with one other. `resume` said that all slots resume, and then failed. One to three stayed down until a second `resume`. Nothing was lost.

**Cause,** from the code. A candidate that is behind adopts the newer header under its own ballot. If it then gives way or fails, that ballot voids every member's permit, though the slot has had no owner. The header that names the electors also clears their permits before there is one.

**Fix.** The operator's word is about incarnations, so it holds for as long as they run. The node that was asked keeps it, and gives new permits whenever slots stop finding owners, for 30 s after the last did (`cluster/renew.go`).
It counts every other incarnation as silent, salvages nothing, and counts no doubt that the operator was not told of. The script failed 3 of 3 runs before, and passed 3 of 3 after. This also covers slots that the two surveys skip because they changed.

**Not done.** Keeping a permit across the campaign's own header would need members to tell that header from a later owner's, by ballots that both raise. That is a change to a rule of safety, for what asking again mends.

**Elsewhere,** from the code. The slots that `recover` resumes have every node's answer, so their members ask for new permits by themselves, unless they are too few for the cluster's replicas.

**Tests.** `TestOneResumeIsEnoughBesideMembersThatAreBehind`, `TestANewPermitAssumesNoMoreThanTheOperatorWasTold`.

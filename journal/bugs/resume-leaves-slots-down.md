# `resume` left a few slots down

**Found by** a tester, which was a model. f835d525 has it too.

**How it showed.** Two of five nodes missed some writes, all lost power, and those two came back with one other. `resume` said that all slots resume, and then failed. One to three stayed down until a second `resume`. Nothing was lost.

**Cause,** from the code. A candidate that is behind adopts the newer header under its own ballot. If it then gives way or fails, that ballot voids every member's permit, though the slot has had no owner. The header that names the electors also clears their permits before there is one.

**Tried.** The command asked for new permits while its slots stayed down, but only if exactly the same incarnations answered and no new doubt was needed. The script then passed 10 of 10 runs, against 0 of 2 before. That change came too late to be checked by a tester, and is left out.

**Elsewhere,** from the code. `recover` has the same fault for slots that it resumes from a majority. Automatic resumes ask again for as long as a slot waits.

**Test.** `test/known/bugs/resume-leaves-slots-down.sh`.

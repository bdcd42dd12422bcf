# `upgrade finish` refused what status had just advised

**Found by** CI, where `TestANodeThatWasLeftBehindCanBeRemoved` failed in one run of three. A tester, which was a model, had seen it once too.

**How it showed.** A node had stopped, and status said to finish without it. The finish, 0.3 s after the stop, said that it needed every slot to serve.

**Cause.** By the logs and by reading: it went by one survey, and slots were still changing owner.

**Fix.** While only silent nodes stand in the way, it looks again for up to 5 s. What it demands is the same.

**Test.** `TestAFinishOutwaitsAHandOverButNotAnOutage` fails with one look.

**Cost.** Where a silent node is truly needed, the refusal comes 5 s later.

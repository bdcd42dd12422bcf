# One reboot beside a member with a narrow link made leases late

**Found by** a tester, which was a model. 80ced39 has it too.

**How it showed.** Five nodes held 300,000 idle keys with an expiry. One was behind 2 Mbit/s, and another rebooted for 20 s. The other three knew every age.
Yet 13 s past their time, 51 of 300 leases were still held, and 53 of 300 keys got `TRYAGAIN`.

**Cause.** A look through a slot sends each page to all members, and waits while any link is jammed. The rebooted node's own questions jammed the narrow link, so it asked the fast members at that pace, while it already served the slots.

**Fix.** While a look waits for a jam, the members with free links are asked ahead, once for each slot in the queue, and anew when a peer returns. A new owner does the same for its slot's first page.

**Why it ends nothing early.** An age is a lower bound, and may be taken from any member at any time. The looks are as they were, and only their answers end a slot's doubt.

**Not built.** A look could pass over a jammed member, and be repeated. But one whose own pages jam the link would then never reach that member whole, and it may be the only one who knows.

**Tests.** `TestAJammedMemberHoldsUpNoQuestionToTheOthers` and `TestAnAnswerToAQuestionAheadEndsNoDoubt` fail without it. The tester's script passes.

**Cost.** Beside a jam, a member that knows no exact age is asked twice. What only the narrow member knows still comes at its link's pace.

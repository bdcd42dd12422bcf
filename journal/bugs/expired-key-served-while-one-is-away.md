# After a power cut, expired keys were served while a member was away

Row 20 of the list of known bugs. The manual admitted it, and a tester, which was a model, reproduced it, also [after `resume`](expired-key-served-after-resume.md).

**Open. The fix below was undone**; the end of this file says why.

**How it showed.** Four of five machines came back with right clocks. A key was served until 26 s past its deadline, with an `EXPIRETIME` in the past.

**Cause.** After a reboot a member cannot tell a state's age. An expiry then goes by the time of day, but did so only once *every* member had said that it knew no better.

**Fix.** It is enough that every member that can be heard has said so, if those are a majority. A member that returns is asked all the same, and one that is lost is no longer awaited.

**What this gives up.** Two histories look the same to the four: a long outage with right clocks, and a short one after which most clocks are an hour fast, while the absent member has run on and knows better. No rule that answers can be right in both.
The old rule was right in the second and wrong in the first; the new one is the reverse. The first is what a power cut with one dead machine always is. The second needs most wall clocks to be wrong, which already ends expiries early when all members come back.
Leases never go by the time of day, so they are as safe as before. Refusing such keys would be right in both, but could last for a key's whole term.

**Tests.** `TestExpiriesEndOnTimeAfterAPowerCutThoughAMemberStaysAway`, also with one wrong clock, and with a planted mistake. `TestNoLockGoesByTheWallClockWhileAMemberMayKnowItsAge` played the second history, and so had to change:
it now has an owner that is back from a reboot beside members that can be heard, with all clocks an hour fast, and still catches its planted mistake.

**Why it was undone.** Its tester (a model) showed three things. With most clocks fast, 200 of 200 confirmed keys ended nine minutes early beside a paused member. The same happened with no reboot at all, after a pause and a killed owner.
And with right clocks, a member's return made the slots doubtful again while they served, so that about 100 of 60,000 keys became late by the outage for good. It also judged the replaced test weaker, and the manual's promise with it.
A key that ends early is lost data, and one that ends late is not. So the old rule and its test are back, and the bug is in `test/known`.

**Left to try.** Refuse a key whose deadline has passed by the time of day while a member that might know better is away. That is right in both histories.

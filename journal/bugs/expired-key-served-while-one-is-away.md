# After a power cut, expired keys were served while a member was away

Row 20 of the list of known bugs. The manual admitted it, and a tester, which was a model, reproduced it, also [after `resume`](expired-key-served-after-resume.md).

The first fix was undone. The second, which refuses such keys, is at [the end](#the-second-fix).

**How it showed.** Four of five machines came back with right clocks. A key was served until 26 s past its deadline, with an `EXPIRETIME` in the past.

**Cause.** After a reboot a member cannot tell a state's age. An expiry then goes by the time of day, but did so only once *every* member had said that it knew no better.

**First fix.** It was enough that every member that can be heard has said so, if those are a majority. A member that returns is asked all the same, and one that is lost is no longer awaited.

**What this gives up.** Two histories look the same to the four: a long outage with right clocks, and a short one after which most clocks are an hour fast, while the absent member has run on and knows better. No rule that answers can be right in both.
The old rule was right in the second and wrong in the first; the new one is the reverse. The first is what a power cut with one dead machine always is. The second needs most wall clocks to be wrong, which already ends expiries early when all members come back.
Leases never go by the time of day, so they are as safe as before. Refusing such keys would be right in both, but could last for a key's whole term.

**Tests.** `TestExpiriesEndOnTimeAfterAPowerCutThoughAMemberStaysAway`, also with one wrong clock, and with a planted mistake. `TestNoLockGoesByTheWallClockWhileAMemberMayKnowItsAge` played the second history, and so had to change:
it now has an owner that is back from a reboot beside members that can be heard, with all clocks an hour fast, and still catches its planted mistake.

**Why it was undone.** Its tester (a model) showed three things. With most clocks fast, 200 of 200 confirmed keys ended nine minutes early beside a paused member. The same happened with no reboot at all, after a pause and a killed owner.
And with right clocks, a member's return made the slots doubtful again while they served, so that about 100 of 60,000 keys became late by the outage for good. It also judged the replaced test weaker, and the manual's promise with it.
A key that ends early is lost data, and one that ends late is not. So the old rule and its test came back.

## The second fix

**The rule.** No answer may be wrong in either history. Between its deadline by the time of day and the end of its countdown, a key whose age is not known is *overdue*, and whatever depends on its presence gets `TRYAGAIN`, with no receipt.
Nothing is deleted, so wrong clocks cost only refusals.

| | While a key is overdue | Why |
|---|---|---|
| Reads, conditional writes, `DEL`, scripts, transactions | Refused | Their replies say whether it exists. |
| `SET` with no condition, and `REG.SET` | Run, and end the matter | The result is the same either way. |
| A repeated id, `REG.RESOLVE`, `REG.FLOOR` | Answered | They do not look at the value. |
| Watches | Fail as for a slot that is down | Silence would say that the key is still there. |
| `SCAN`, `DBSIZE`, `export`, `REG.DUMP` | Include it | To leave it out could lose it from a backup, and to refuse would let one key stop all backups. A dump has the deadline, by which an import goes. |
| Leases | Never overdue | They have no deadline. |

**A write must not settle it.** The first sketch had no format change, and went by the state's inexact date. But any change seals a new state with an exact date, and the tidying of receipts changes every key that was in use.
A tester [found the same](write-makes-an-expiry-late-for-good.md) meanwhile. Three ways were weighed:

| Way | Trouble |
|---|---|
| Refuse changes while the two clocks differ | Every counter with an expiry stops until the member is back. |
| The new state inherits the inexact date | The absent member can date only the old state. It would answer that it knows no better, and fast clocks would end the key early. |
| **Mark the head** | The key stays overdue until its countdown ends, even once all are back. [That was mended later](settled-expiry-is-disputed-again.md). It needs format 5. |

**What I missed.** Before the deadline, `PTTL` still counted the outage as time left. The script `returning-member-lengthens-expiries` showed that. It gives the sooner end, which is how long the key is sure to be served.
That of `clock-jump-ends-expiries-beside-an-absent-member` stops at the refusals; once the member is back, all 200 keys are there.

**Tests.** `TestNoExpiredKeyIsServedWhileAMemberIsAway` fails without the refusal, and without the mark. `TestAnOverdueKeyIsNeitherServedNorEnded` has the commands. The three testers' scripts pass.
The two tests `TestNoLockGoesByTheWallClock...` demanded the value where the clocks are an hour fast. They now take the value or a refusal, never an absence, and demand the value once the members have answered.
No rule could pass both them and the new test, whose histories look the same from inside.

**Cost.** After a power cut with a member away, a key is refused for up to the outage's length from its deadline, where it was served. So is one whose age is in question while most clocks are fast, for up to its term.
`FLUSHALL` stops at such a key. Until `upgrade finish`, a key that is changed meanwhile is late as before.

## The two tests, made strict again

Testers judged both `TestNoLockGoesByTheWallClock...` looser for taking a refusal.

| Test | Now |
|---|---|
| `...BeforeTheOwnerHasAsked` | It is as it was, and demands the value. Where some member has run on, an operation that would be refused as overdue waits while the owner asks about its key out of turn. |
| `...WhileAMemberMayKnowItsAge` | It demands the refusal, since the value would be wrong in the history that looks the same, and the value within a second of the member's return. |
| The simulator's seeds | They take a refusal only if some node has been out of touch within the key's term and a second, or in scenes, which freeze clocks. With every age taken as unknown, seed 1324 of `--faults=clock-jump` fails. |

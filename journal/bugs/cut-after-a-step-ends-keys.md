# A power cut after a step of the clocks ended keys early

**Found by** a tester, which was a model, from a gap that [expiry.md](../expiry.md) admitted, and by reading the rule for shifts. Both lost data.

## The step was stored only in the keys

**How it showed.** Three nodes had clocks two hours slow, and keys with `EX 900`. The clocks were put right, and then all machines lost power.

| Of 1,000 keys that were read back | Gone before | Gone now |
|---|--:|--:|
| 400,000 keys, and a cut 1 s after the step | 616 | 0 |
| Nodes at their memory limit, and a cut 8 s after it | 1,000 | 0 |

**Cause.** A deadline follows a step by a shift in its head. The owner needs about 25 s to write a million of those, and writes none while it has no room.

**These histories could be told apart.** Every member had seen the step, and had made commits since. It had only not said so in them.

**Fix.** At a step, each member stores an *anchor* for each tenure that it can date exactly: the time of day at which that clock read zero (`table/moment/anchor.go`). That is one record for a slot, however many keys it has.
Anchors travel with the marks, so an owner has every member's before any key may go by the time of day. The anchor, the term's reading and its length then give the shift.

| Choice | Why |
|---|---|
| Of two anchors, the one that was taken later by the tenure's clock wins | The later time of day would never end a key early. But a member that was away when a step was taken back would make keys late by it. |
| A start counts as a step | An operator may well stop the nodes to set the clocks. It costs a record for each slot that has a new tenure. |
| Only once half of the neighbours are heard | Until then a node has only its own clock. |
| Of several exact marks, the latest zero | If the owner's clock has stood still, the earliest would end later keys early. Earlier keys can be late by that stop. |
| The shifts in the heads stay | A new member gets keys without their anchor. So rewriting could go only if anchors went with every copy. |
| Not one offset for the whole node | After a second outage its dates have missed different amounts for different tenures. |

A tenure takes 8 bytes more, and 16 for its anchor. No write and no read of an exactly dated key looks at it.

**Test.** `TestAPowerCutJustAfterAStepOfTheClocksMovesNoExpiry`, with four planted mistakes. It needs format 6.

## A step that was partly taken back

**How it showed.** The clocks stepped two hours forward, and the keys got that shift. After a power cut the clocks stepped back by an hour and a half. All 1,000 keys were gone at once, with 15 minutes left.

**Cause.** A shift is left out once the clocks are nearer to the deadline without it. That was decided by the present clocks, and then also applied to the time of day as it first stood after the outage. So both ends had passed.

**Fix.** Each of the two times of day is judged with its own shift. The keys are now overdue until the later end, and a backup has that one. `TestAStepThatIsPartlyTakenBackAfterAPowerCutEndsNoKey` has it.

A random story with steps of any size then ended keys early in 7 seeds of 300, and in none after two more fixes. `TestAStepThatIsPartlyTakenBackBeforeAPowerCutEndsNoKey` has both.

| The story | Cause | Cost of the fix |
|---|---|---|
| Forward, partly back, and a cut at once | My own: the anchor counted only if it was above the head's shift, even where that was left out. | |
| Forward, a cut, partly back, and another cut | Members stored only steps forward from the first time of day, so a reboot forgot that time. | A key that is overdue after a step back stays so through reboots. |

## What no fix can mend

The first is a [stated limit](../../docs/clocks.md#when-all-members-have-rebooted). In each pair, every disk and every clock reads the same at the boot.

| | The key has time left | The key has expired |
|---|---|---|
| A step that no member has stored | The clocks are two hours slow. They are put right in the last moment before a cut of a second, or during it. | The clocks are right, and the cut lasts for two hours. |
| A step of which a reboot leaves less than half | The clocks are half an hour slow, and step two hours forward. They are right after a cut of a second. | The clocks are right, and step two hours forward. They are right after a cut of half an hour. |

To refuse the first pair's keys would be to refuse every key that expires in any power cut. The second pair's [are refused](reboot-undoes-most-of-a-step.md).

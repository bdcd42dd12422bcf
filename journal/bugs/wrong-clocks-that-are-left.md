# What wrong clocks can still do to an expiry

**Found by** a tester, which was a model, on the fixes for [deadlines with a spread](fast-clock-stays-in-the-deadline.md) and [with a shift](corrected-clock-loses-live-keys.md).

## Mended

| How it showed | Cause and fix | Test |
|---|---|---|
| All clocks were an hour fast for a moment, and right after a power cut. A backup's keys were an hour late. | A dump added the shift even where the cluster had dropped it. | `TestABackupHasNoShiftThatAPowerCutHasUndone` |
| The greatest `PXAT` had no expiry in a backup. | The sum overflowed. | The same |
| Clocks were put right before `upgrade finish`, or on a full node, and a later power cut ended the keys. | Nothing looked again once the shift could be stored. Tidying now does, every two seconds. | `TestAShiftThatCannotBeStoredYetIsLookedAtAgain` |
| All booted an hour slow, and a write made its key late by the outage. | The write settled the countdown by clocks that showed an outage of less than none. It now keeps the mark. | `TestAWriteKeepsTheOutageOpenWhileTheClocksDenyIt` |

## Mended with format 6

[expiry.md](../expiry.md) has the design.

### `step-after-a-cut-ends-keys`

Keys were set under slow clocks and outlived a power cut. They ended early when the clocks were put right. That lost data.

| | Before the cut | The outage | At the boot | Then | The key has |
|---|---|---|---|---|---|
| 1 | two hours slow | a second | still slow | put right | an hour left |
| 2 | right | two hours | the time at which they went down | put right | expired |

Every disk and clock reads the same in both. So the key is now overdue from the step until its countdown ends. Members keep the time of day that they first agreed on after the outage, and a key ends only when that has passed its deadline too.
The script demanded the value, which is wrong in the second history. It now gets 20 refusals, where all 20 keys were gone.

`TestAStepOfTheClocksAfterAPowerCutNeitherEndsNorServesAKey` goes on with restarts, rolling reboots, a second cut, a move and a turn of the files. `TestAStepOfTheClocksThatIsTakenBackLeavesNoKeyOverdue` has the other side.

**Cost.** Machines that boot with a slow clock, and start their nodes before a time service has put it right, now refuse keys for up to the outage's length where they had ended them.
If the clocks are fast at the boot, keys still end early before anyone has seen a step. That looks just like a long outage.

### `dated-key-is-refused-after-a-step`

A key that was written while its age was unknown got `TRYAGAIN` after a forward step of all clocks, though a member had dated it since. A date did not say whether it came from that member, so the head's mark stayed.
A head of format 6 has no mark. `TestAMemberThatRanOnKeepsWrittenKeysFromTheWallClock` demands the value there, and still the refusal in format 5. The script passes.

### `export-has-the-fast-clocks-deadline` and `wide-deadline-refuses-for-life`

In both, one node of three is down and one of the others has a wrong clock. Keys then got the later of two deadlines, and a spread. An export had that later one. And if a power cut came before it was narrowed, the key was refused for as long before its end as the clocks were apart.

Both had been thought beyond repair, since nobody can tell which of two clocks is right. But the nodes had heard the third clock until it went, and had thrown that away. It now keeps its vote, if it had the agreed time.
Its reading runs on by the monotonic clock, and its bounds widen by 0.1% of the absence. So `EXAT` is refused again after eight minutes, and after a day a deadline is at most 86 s late, however wrong the other clock is.

The vote ends when any neighbour returns. A machine that was stopped, clock and all, has a slow wall clock and a slow memory of the absent one, and the two must not outvote a right clock.

`TestOneWrongClockIsOutvotedBesideANodeThatHasGone` and `TestAnAbsentClockKeepsItsVoteOnlyIfItWasRight` have it, and both scripts pass. It holds in format 5 too.
`TestOfTwoClocksThatDisagreeNeitherEndsALockEarly` and `TestOneSlowClockOfTwoHidesNoDispute` need two clocks with no third, so their nodes now restart first.

**What no fix can mend** is the same after such a restart, and is a [stated limit](../../docs/clocks.md#the-time-of-day):

| | First history | Second history | So |
|---|---|---|---|
| The export | A is an hour fast. | B is an hour slow, and so is the exporter's clock, which is B's. | The sooner deadline would lose the key in the second. |
| The power cut | A was a day slow, and the outage took a second. | B was a day fast, and the outage took a day. | To serve the key is wrong in the second, and to end it is wrong in the first. |

# Repair of whatever is of no use

## The problem

Repair knew only silent nodes, and held back for good in any large outage. A tester, which was a model, showed four slots that stayed a copy short with sound nodes and room to spare.

| Fault | Before | Now, with `--repair-after 2s` |
|---|---|---|
| Of nine nodes one dies and is repaired, and then a second dies | Never: the first still counted toward "over a fifth" | Rebuilt. Only nodes that are given slots count. |
| A disk hangs, and its process answers | Never | Rebuilt after 21 s, with seven nodes on a crowded machine |
| Packets over 1,400 bytes to one node are dropped | Never, and status said that it passes by itself | Rebuilt within a minute |
| A zone is lost | Never | After six times the wait |

## What is measured

A stalled disk says so in its frames, so it joins the timer for silence. A member that is merely behind is harder, since under load some slot always is, and a refill may take longer than any wait.

| Option | Verdict |
|---|---|
| How long the member has been behind in any slot | A busy node would always be overdue. Not built. |
| How long its count of such slots has not fallen | The count also moves with the slots that an owner has, and with each brief lag. Not built. |
| The slots that have lacked it at every scan, and when one of those last got it back | Chosen. A refill is progress, a brief lag elsewhere is ignored, and a slot that changes owners is neither. |

The first version started that timer afresh whenever the member was silent, so that a node which had just returned was not taken for stuck. Under the real black hole it never fired: the links broke and were made again about every 20 s, and each state reset the other's timer.
Now silence restarts nothing, but the member must have been heard for 30 s of the time.

The same run showed the victim, as an owner, calling four sound members behind. So a complaint counts only if its author has no more against itself.

## Not undoing the repair

A node that is out asks to return as soon as it runs, which is right for one that was dead. One that never stopped would be back before a slot had moved.
It can tell by itself that its disk is stalled. That it is stuck it learns from the steward's refusal, and then waits six times as long. Without that wait its whole share would move out and back every ten minutes. The map has no new state, so release 7 can follow it.

Such a node may also never get the new map. So its report no longer keeps the steward waiting, unless it serves a slot.

## A lost zone

The rule of a fifth and the rule on spread are now a longer wait. The copies in a dead zone protect against nothing, and five copies in two zones outlast a reboot or a disk, which three do not. All its nodes go in one change, so that no slot moves twice. Moves still wait for room.

## What is left

- A node that lags because it is full is not repaired. Its share would fill the others, and status already says what to do.
- Nor is one that answers the steward, but that no owner ever hears.
- One stuck slot costs a node its whole share, since the map places ranges.
- Outside a large outage, one node in a hundred is repaired at a time. So many deaths together take as many turns.

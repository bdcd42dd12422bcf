# Restarts at the disks' brim stalled a slot

**Found by** [the simulator's squeezes](../simulator.md), in 3 of 10,000 fresh seeds at 6caec36e. No answer was wrong.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 208001742 | A slot had no owner for 15 s. | A candidate at its brim refused each page of a register, and asked again for ever. | It gives up, as [one with no memory](crowded-majority-never-serves-again.md) does. |
| 208008754 | A member was not caught up. | A full disk takes few records during a pass. The owner took that for a lack of room, and waited 5 s after each handful of states. | The member says that its disk was only busy, and is tried again after 100 ms. |

208002903 had stopped failing before the fix, and was not traced. Any change to the engine gives a seed another course, so the seeds' passing shows little.

**Tests.** `TestACandidateWithNoRoomGivesUp`, `TestAFullMemberWhoseDiskWasOnlyBusySaysSo`.

**Cost.** A full disk that takes no records is offered each slot that it lacks ten times a second.

# A reboot amid the repair of two absent nodes stopped some slots

**Found by** a tester, which was a model. Of seven nodes two were dead, and their slots were being rebuilt. A third rebooted, and 128 to 436 slots waited for `regrid resume`. No answer was wrong.

**Cause.** A move ended the slot's [note](../absences.md) before its joint phase. From then until its last header, the old set had two trusted members and no witnesses. Some hundreds of slots are always at that step.

**Fix.** The note stays through the joint phase, as a part of the old set's majorities, and ends with that set. A move thus takes two headers fewer.
Every joint quorum still has a witness. The last header needs only the new set, which knows of no note, so a takeover by witnesses must also be a quorum of that set by the usual rule. After a repair the two witnesses and one newcomer are that.

| Also thought of | Why not |
|---|---|
| A stop waits for the moves | A crash does not. |
| No move beside a note | It is the repair that ends the absence. |
| Call the note unproven, but keep it | It would rule majorities out, and make no witness. |

**Left.** A move that keeps both absent members has a new set with no witnesses, from its joint header until its own note is proven. To hold such moves back would keep a new node from relieving a full cluster. The note would have to be one for each set. The test is `reboot-amid-a-move-beside-an-absence.sh`.

**Tests.** `TestARebootAtAnyStepOfARepairLeavesAQuorum` failed before. `TestWitnessesKnowNothingOfTheNewSet` has a planted mistake. The search's world `a move` and the simulator's flips now carry notes through joint headers.
That world missed the mistake: with no event out of turn, a move runs to its end at once. `a joint phase` allows one, and finds the lost write in 2,504 states. It stays at 222,240 states and 15 s of CPU, since only node 5 may leave and only the witnesses lose links.
That world does not catch the planted mistake, and larger ones did not end in two minutes, so the rule for the new set rests on the argument and its story.

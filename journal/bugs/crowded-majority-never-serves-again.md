# A majority that needed a crowded member never served

**Found by** a tester, which was a model. **Mended from `upgrade finish` on.**

**How it showed.** Three nodes were 69% full with one hash, which was rewritten while n3 was away. After a power cut n1 returned on an empty disk. n3 stayed at 114%, the slot got no owner, and growth in other slots got `OOM`.
With n1 simply down and n2 restarted, the hash got `TRYAGAIN` for good, and growth `OOM` as well.

**Causes.**

- A candidate with no room for a register's pages asked for them for ever, and so kept every other member from taking over.
- A member may [shed its old state](refill-stops-a-slot-with-one-node-down.md) only once a later one is known to be chosen. A new owner knows that only after its sweep, which needed that member.
- A draft that could not be finished kept its memory.

**Fix.** Catch-ups, vouches and takeovers all ask `makesRoomFor`. A candidate with no room gives up, and a draft that only doubles a state is dropped.
An owner notes in the slot's header how far all is chosen, each time that registers of over 2 MiB have gained 2 MiB (`paxos/milestone.go`). That outlasts owners and power cuts. A part's ID shows that the register changed before then.
The rule for shedding is the same as before, so no state goes that a takeover could need.

| Not taken | Why |
|---|---|
| Shed on the owner's word, with a mark that bars any quorum without a later state | The owner's disk may then have the only copy of a saved write. |
| Refuse growth unless the largest register fits twice | It would refuse the import of backups that fit today, and do nothing for data that is there already. |

**Tests.** `TestANewOwnerCatchesUpTheCrowdedMemberThatItNeeds`, `TestACrowdedCandidateSheds` and `TestACandidateWithNoRoomGivesUp` failed before. The exhaustive search has the world "shedding", and `TestAHeaderCallsOnlyChosenStatesChosen` catches a planted mistake.

**Cost.** One more write of the header for each 2 MiB that large registers gain, and one for the first such write of a tenure.

**Left.** Release 6 cannot read such a header. So a collection that was rewritten before `upgrade finish` still waits for the missing node: `test/known/bugs/crowded-majority-before-the-finish.sh`.
By reading, so does one whose last 2 MiB, with the writes that were under way, exceed what the member has left below its brim.

**Since then.** The rest needed a cluster that ran below version 7, and its script went [with those](../speaking-only-to-7.md).

# Slots of four members await the operator after a reboot beside an absence

This is open.

**Found by** a tester, which was a model. Two of five nodes were away, and one of them was declared lost. A reboot of a third then stopped every slot. Without the removal they served. No answer was wrong.

**Cause.** With no node to take its place, the slots go down to four members, and only slots of five [note an absence](../absences.md).

**What a fix needs.** Of four, the two that stayed meet every majority, so it looks as if they need no note. But so do the other two: each pair could go on beside a copy of one of the others, and the slot would have two owners.
So a slot of four needs a note too, of one absent member, with its own worlds in the search. That was argued, and not built.

**Test.** `four-members-await-the-operator.sh`, which is expected to fail.

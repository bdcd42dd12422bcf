# Slots of four members await the operator after a reboot beside an absence

**Found by** a tester, which was a model. Two of five nodes were away, and one of them was declared lost. A reboot of a third then stopped every slot. Without the removal they served. No answer was wrong.

**Cause.** With no node to take its place, the slots go down to four members, and only slots of five [note an absence](../absences.md).

**What a fix needs.** Of four, the two that stayed meet every majority, so it looks as if they need no note. But so do the other two: each pair could go on beside a copy of one of the others, and the slot would have two owners.
So a slot of four needs a note too, of one absent member, with its own worlds in the search.

**Fix.** Three of four are just the majorities of five whose last member never answers. So a slot of four counts as that, and each of its notes calls the unfilled place away. No rule is new.
Such a note rules no majority out. It only says which pairs may be witnesses.

**Tests.** `TestEachOfThreeMayRebootBesideTheAbsenceOfAFourth` replaces the known bug's script, which passed on real nodes. `TestAbsencesAmongFour` has three worlds.
They did not catch the mistake that any two are witnesses. By reading, that takes two bad disks, and four members promise to outlast only one.
The simulator never has four replicas, so 1,000 flips ran on a build that did, and passed. At first a tenth of them failed, with or without the fix: it let half of the disks go bad, which is a minority only of an odd number.

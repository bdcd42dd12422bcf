# An original that had rebooted counted again after its clone had replaced it

**Found by** reading (row 9 of the known bugs), as what [the fix for clones](cloned-volumes-original-counts-again.md) left. I reproduced it.

**How it showed.** A node moves by a clone of its volume. The clone and n2 save a write, and die. The original starts beside n3, and its position leaps over n3's note. It reboots, and plain `resume` serves the old value, for good.

**Cause.** A clone keeps its original's line, and a rebooted original quotes no grant. The header named an incarnation that was not the present one, as it does after any reboot.

**Fix.** The run record keeps the disk's last incarnations. A member tells a candidate, and `rescue`, as which it has run since its grant. If the header names another, some other disk has had its place. That is the fact for which lines were a guess, so they are gone,
with their exception for one replica, and an incarnation has 64 fresh bits again. It also reveals a volume that was reverted to before a reboot.

**What I decided against.** Comparing the stored grant with the naming. A power cut between a naming and its grant would then supersede sound disks, and all of a slot's at once.

**What it broke.** The list had the last 16 of all incarnations. In two seeds (903899, 901184189) a disk was named, and rebooted that often before its grant, so it passed for superseded and the slot stayed down.
It has the last 40 that made a commit, since no other can be named as a voter. Where an earlier release has erased the list, a mark says so, and nothing is concluded from it.

**Cost.** 8 bytes or more in each answer of a rebooted member. A disk that is named, and then commits under 40 more incarnations without a grant, is in doubt until it has one. At first the rule [waited for `upgrade finish`](upgrade-names-an-original-too-soon.md).

**Tests.** The fourth case of `TestASupersededOriginalNeverCountsAgain`; `TestADiskThatRebootsBeforeItsGrantIsNotSuperseded`; `TestAFileRemembersItsLastIncarnationsThatMadeACommit`; a planted mistake, by story and by search.
The rule covered for the mistake "a permit that outlasts its header", which the world "a permit and a move" catches.

## Forty reboots, in the simulator

At ed15fc2, seed 909297882 ended with no progress. Two of three members are named, and each then starts over 40 times with no grant; the third is an old disk. Both pass for superseded, so the slot stays down, and no answer is wrong.
No upgrade takes part, and the seed fails alike without the hiding of trust or the doubts of `upgrade.go`. `resume --accept-data-loss` does not free the slot, but `recover` does.

**Cause.** The list dropped its oldest entry in silence, so "I have never run as that" was said by a disk that could not know.

**Fix.** A list that has lost an entry begins with the mark for an erased past. If the mark lies after the disk's grant, a later naming is a doubt and no supersession, so the slot goes on with all its members.
The price is that a real original which then reboots 40 times is only in doubt too. It still counts in no bare majority. A longer list would only move the number.

**Test.** `TestDisksThatRebootVeryOftenBeforeTheirGrantsAreNotSuperseded`, with a planted mistake. Its first version passed without the fix: one of the two disks that it rebooted was the candidate, which had granted itself.

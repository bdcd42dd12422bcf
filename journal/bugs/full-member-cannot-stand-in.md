# A disk that was 40% full could not stand in for a dead node

A new find, by two testers (models), and a regression of [the rule that no commit may lack room](../full-disk.md#no-commit-may-lack-room). The scripts are `full-member-cannot-stand-in` and `one-full-disk-blocks-replacement`.

**How it showed.** One disk of three had 40 MB, and 20 MB of values were written. That node fell behind in 600 slots. When another was stopped, those slots were down, for reads and deletes too. If the other came back with an empty disk, they stayed down, since
only a majority of the old members can take in a new one. Some writes also got `TRYAGAIN` while two disks had room. 80ced39 did none of this.

**Cause.** The rule kept room for a second copy of all live data, so data stopped at 40% of a disk, the *brim*. But a pass needs that much only if one slot has everything. Each slot's turn frees the commits up to the next slot's mark, so a pass over many slots
frees about as much as it writes.

| Option | Verdict |
|---|---|
| Take growth beyond the brim when needed, as 80ced39 did | Nothing bounded that, which is how disks got stuck for good. |
| Keep a lower brim for a member that is not needed | It must later take the same bytes, while the slot is down. |
| Reserve the largest slot's size | Wrong when growth piles up in the slots whose turns come next. |
| Let a member without the data vote for a new header | A change of consensus, for which there was no time. See below. |
| **Count what a pass really needs** | Built. The acceptor's rule stays as it is, and the brim moves. |

**Fix** (`persist/headroom.go`). The table knows each slot's bytes. On a tight disk each engine reports what its turns will write, by their marks, and the file works out the most by which a pass would grow it. New records get a third of what that leaves, as before.
In such a pass the engines take their turns in the order of the marks, in commits of a 128th of the disk, so that the count holds. The brim is where live data and that headroom take four fifths of the disk. For one slot that is still 40%.

| Data | Brim before | Brim after | Most of the disk in use |
|---|---|---|---|
| 192 slots, values of 1,000 bytes, 1 to 4 engines | 40% | 72 to 76% | 93% |
| The same with 2-byte values in parts, which take 35% more on disk than they are reckoned at | 40% | 52 to 56% | 95% |
| One slot | 40% | 40% | |

Those are 240 seeds of `TestDataInManySlotsFillsMostOfTheDisk`, which runs six. The second row is why the file measures, after each pass, what its reckoning leaves out.

**A fault that the new test found.** A pass began in the open commit, which already had a burst and what was carried beside it. All of that was then kept until the pass after, which needed a fourth copy, and the file overflowed. By reading, the old rule had that hole too, and one of the same test's seeds overflows under it.
A pass now begins in an empty commit.

**Tests.** That one, and `TestAFullDiskTakesTheGrowthOnceItIsNeeded`, which is back with its four faults and their time limits. It ran on a disk without an end, with five times the limit, which is 155% of a real one. It now has a real store, 60 slots and twice the limit.
Both fail with the old brim.
A tester judged that looser. It has since been raised to 136 values, or two thirds of the disk, and `TestASlotThatHasOutgrownADiskIsServedSoonAfterAReboot` has five times the limit again, with the time limit, for the fault that a real disk can outlive.

**Cost.** A word for each slot, and an addition for each write. On a tight disk, each step that writes looks at all of its engine's slots. Near the brim a pass follows each sixteenth of the disk, so a byte is written about 13 times, and writes that outrun a pass wait for it.

**What is left.** A disk is finite. A member whose share is beyond its brim is behind in some slots, and cannot stand in there. If another member of three is then dead or has been emptied, those slots are down until that one returns with its data, the small disk gets more room,
or keys in other slots are deleted. For the dead member no fix is possible, since a write needs two copies. For the emptied one it is, and [one was built and undone](overfull-member-beside-an-empty-disk.md).

With an emptied member and the 40 MB disk, one run each: 26 MB of values passed. With 45 MB the new member joined and 14,990 slots served, where 80ced39 served none.

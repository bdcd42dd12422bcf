# Fresh seeds of the simulator failed

**Found by** a developer, which was a model. Ten of about 104,000 fresh seeds failed on ad7a262b, and one in an earlier run. Once those were mended, a run from 530,000,000 on found eight more. All are traced, and none lost data or gave a wrong answer. A change of the code changes a seed's course, so the system's bugs have tests of their own, and no seed is kept.

| Seeds | Wrong | Cause |
|---|---|---|
| 270009588, 270020669, 270027702, 270046358, 270046774 | System | [A restart beside full disks stopped slots](restart-beside-full-disks-stops-slots.md) |
| 270000601, 270009694 | System | [A member at its brim could not undo a lost delete](lost-delete-stays-at-the-brim.md) |
| 70054379 | System | [A watch that was parked late ended late](late-parked-watch-ends-late.md) |
| 530028383 | System | [A large write waited for answers that had been dropped](large-write-awaits-dropped-answers.md) |
| 530040833 | System | [An owner whose corners were down was never reached](guide-is-never-tried.md) |
| 270038398 | Simulator | A follower whose reads were still refused was only late. It now has the usual time to recover, and must then be right. |
| 63032746 | Simulator | A retirement put back the id of a disk that was gone. |
| 70058390 | Simulator | A frame was given 22 s on a narrow route that was mended 0.2 s later. In storms that is now 10 s at most. |
| 530015992 | Simulator | It demanded a delete with an id 35 ms after tidying had made the room, before the owner could have heard. It now waits a second. |
| 530029755, 530047511, 530202669 | Simulator | A move toward full nodes may wait. It knew of one only if the count of replicas had risen, and not if that had changed and come back. |
| 530029048, 530042981 | Model | It demanded that a prefix's limit refuse a write that ran in the same step as the prefix's first. Writes under way are allowed to finish. |

One more false alarm came with `--squeeze`: a late export had told the simulator which keys were present.

**Wrong guesses.** Equal ballots with different contents and a missed deletion were both feared, and neither was there. Moves and full prefixes were suspected in the stopped slots, and had no part in them.

A second model checked the changes for 270038398, 63032746, 70058390 and the late export. A follower that keeps failing still fails its run, and the four planted mistakes that random followers catch are caught by the same seeds. The other three change what is staged, and no check. They are as strict.
It also read the changes for the seeds from 530,000,000 on. Each excuses only the case in its row: the delete is still demanded, a move is still awaited once there is room, and a write that is sent after the first one's reply is judged as before.

# A returning disk could still fill for good

**Found by** a tester, which was a model.

**How it showed.** [Shedding](two-collections-wedge-a-returning-disk.md) mended only the plainest case. The disk stayed full if another node paused for 2 s during the return, in 4 runs of 4. It also did before `upgrade finish`, in 2 of 2. f835d525 has it too.

| Cause | Fix |
|---|---|
| A vouch or a takeover began a draft without asking the disk. | All three ways ask `makesRoomFor`. |
| Before the finish, nothing was asked, and no owner said what is chosen. | Both are done always. Releases 5 and 6 ignore the bytes at the end of a message. |
| A slot's turn wrote a draft at its start, again after its register, and up to twice more if it was installed meanwhile. A pass has room for one copy. | A turn remembers how far it has carried the draft. |

Asking alone would have made an outage: a member that lacks a few unchosen pages may not shed, and its disk may have no room for a fork. Such a draft now stays in memory, and is stored as one ordinary change. That may take a 32nd of the disk, and no more than one queue.

**Wrong guess.** That the first two were all. The tester's script passed, but with one hash of 55 MB in place of two, the disk still filled in 2 runs of 7. A log of the commits showed a pass that wrote over 113 MiB for 54 MiB of data.

**Tests.** `TestAVouchForksNoMoreThanTheDiskCanTake`, `TestAMemberWhoseDiskHoldsAStateOnceTakesAnUnchosenChangeOfSomePages` and `TestATurnCarriesADraftsPartsOnce` failed before.
`TestEveryCommitLoadsAsWhatWasHeldWithSomeDraftsInMemory` restarts from each commit; it and its sibling also passed with 40 other seeds. The exhaustive search has the world "drafts in memory".

**Cost.** A tight disk may fetch a 32nd of its size in vain before it sheds. While its slot's owner still runs release 6, which never says what is chosen, it stays behind in that slot.

# An export held half a transaction

**Found by** a tester, which was a model.

**How it showed.** With no fault, 17 of 20 exports of 1,000 accounts under one hash tag did not add up. With `--prefix` on a few keys of a large slot, all 10 did not.

**Cause.** The exporter took a slot that came in one reply to `SCAN` for one moment's. The asking node joined several of the owner's pages into one reply.

**Fix.** A reply with dumps ends at the first page of which the owner says that more follow. The exporter asks with `PREFIX`, which a node of release 6 refuses, and after that refusal it reads each slot under a view.
A view is now [the slot at one moment](export-lacks-a-held-lease.md).

**Tests.** `TestDumpsOfTwoPagesOfASlotNeverShareAReply`, `TestAnExportFromRelease6LacksNothingThatLasted` and the seeded `TestARestoredSlotIsOneMomentOfTheOriginal`. The script passes in both modes.

**Cost.** More slots need a view. Through a node of release 6 every slot does.

**A wrong guess.** `COUNT 1` seemed to keep an old node from joining pages. It still joins a page without a matching key to the next, and a key can be renamed between those.

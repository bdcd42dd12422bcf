# A busy slot on a full node is never exported

**Found by** a tester, which was a model.

**How it showed.** One hash tag held 85% of a node's room, and took 1,800 writes of 16 KB a second. The export failed after 16 tries. Release 6 exported it in 5 s.

**Cause.** [A view now copies single writes too](export-lacks-a-held-lease.md), and ends when the copies pass their share of the memory.

**Fix.** A view that is short of room forgets what its reader has got (`execute/cutpages.go`). A request for the next page says that the last has arrived. Pages then begin with the copies of keys further on, so that those can go too.
A page may be asked for again, and has the same keys. Leases, and values that were listed without their dumps, are kept. Any request that could need something forgotten is told that the view has ended.

**Rejected, by arithmetic.** Only to keep nothing behind the cursor. The copies ahead of it would still pass the room.

**Test.** `TestAViewOnAFullNodeOutlastsTheOverwritingOfItsSlot`. The script's export takes 3 to 5 s.
The test first failed with the fix, since `SCAN 0` with a hash tag's prefix dropped its `CUT`, and so the view forgot nothing. That is mended too.

**Cost.** Such a view cannot be read twice, so a lost reply of several pages has the slot read again. A slot that is larger than the room for copies gives values of up to 512 KiB in its pages, and so one at a time.

**The limit that stays.** Memory is bounded, so an export still fails aloud if new keys are overwritten faster than it reads, or if larger values fill the room.

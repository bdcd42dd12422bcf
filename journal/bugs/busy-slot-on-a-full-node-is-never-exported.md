# A busy slot on a full node is never exported (open)

**Found by** a tester, which was a model.

**How it showed.** One hash tag held 85% of a node's room, and took 1,800 writes of 16 KB a second. The export failed after 16 tries. Release 6 exported it in 5 s.

**Cause.** [A view now copies single writes too](export-lacks-a-held-lease.md), and ends when the copies pass their share of the memory.

**Not fixed, and nothing was tried,** for lack of time. The tester proposed to keep nothing for keys that have been read. But a page may be asked for again, a large value is read after its page, and a bound key needs its lease's state. So the exporter would have to tell the owner what it is done with. The error no longer blames transactions.

**Test.** `test/known/bugs/busy-slot-on-a-full-node-is-never-exported.sh`.

# Clocks that were fast shut out right ids (open)

**Found by** a tester, which was a model (row K56).

**How it shows.** Nodes and clients are an hour fast for longer than the retry window, and are then put right. Right ids get `IDEXPIRED` for an hour.

**Cause.** A horizon takes the place of receipts that have been dropped, and refuses every earlier id. It is then an hour ahead.

**No fix can end all refusals.** While the clocks are fast, no node can tell, so each must drop receipts as usual or run out of memory. Any of 2^n sets of n ids may have run meanwhile, so for a large n two sets leave the same state.
Take an id that is in only one of them. It arrives when true time has reached its date. In one history it is a late repeat, and must not run. In the other it is new, and from a right clock. The cluster answers both alike, so it must refuse a right id.

**They could be shortened.** That proof covers only the dates that the fast clocks showed. Ids from the hour that they skipped could run, and those are what the test sends. The refusals would then come an hour later, and last as long as the fault did. Nothing is gained if the fault lasted as long as the clocks were ahead.

**That was built, and taken out again** (bae7896c, 953ab6b3). Each register kept the widest gap under its horizon in which it had dropped no receipt, and ran ids from there.
In the register's test harness, with a window of 10 s, the clocks were an hour fast for 40 s, and then right for 200 s:

| Key | Right ids refused | Bytes of receipts, at the start and end of those 200 s |
|---|---|---|
| One write a second, in an `ack~` lane | None | No packs |
| One a second, each in a new lane | None | 381; 5,767 |
| 100 a second, likewise | None | 30,140; 597,949 |
| Deleted while the clocks were fast | All | |

- **Every cluster would pay.** No node knows that it is fast, so each register that was ever written under an id stores a gap. An idle head went from 16 bytes to 28, which `TestIdleHeadIsSmall` forbids.
- **Receipts pile up.** They leave in the order in which they came, so those that are dated ahead hold all later ones for the hour.
- **A removed key still shuts its whole slot**, whose header has one horizon. That would need spans, as [the ends of counts](other-counts-start-again.md) have.

The last two could be mended. The first cannot, and the refusals would still come an hour later.

**Test.** `test/known/bugs/fast-clocks-shut-out-right-ids.sh`.

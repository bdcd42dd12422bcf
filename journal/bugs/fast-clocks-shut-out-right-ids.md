# Clocks that were fast shut out right ids (open)

**Found by** a tester, which was a model (row K56).

**How it shows.** Nodes and clients are an hour fast for longer than the retry window, and are then put right. Right ids get `IDEXPIRED` for an hour.

**Cause.** A horizon takes the place of receipts that have been dropped, and refuses every earlier id. It is then an hour ahead.

**No fix can end all refusals.** While the clocks are fast, no node can tell, so each must drop receipts as usual or run out of memory. Any of 2^n sets of n ids may have run meanwhile, so for a large n two sets leave the same state.
Take an id that is in only one of them. It arrives when true time has reached its date. In one history it is a late repeat, and must not run. In the other it is new, and from a right clock. The cluster answers both alike, so it must refuse a right id.

**They could be shortened.** That proof covers only the dates that the fast clocks showed. Ids from the hour that they skipped could run, and those are what the test sends. The refusals would then come an hour later, and last as long as the fault did. Nothing is gained if the fault lasted as long as the clocks were ahead.

That was designed, and not built:

- Each register's horizon and fences, and the slot's, would become spans, as [the ends of counts](other-counts-start-again.md) are. No node knows that it is fast, so every register that was written under an id would always store them.
- Receipts leave in the order in which they came. Those that are dated ahead would hold all later ones for the hour, so a busy key would be refused for want of room instead.
- A lane's dates only rise, so a client's lanes from that time stay refused anyway.

**Test.** `test/known/bugs/fast-clocks-shut-out-right-ids.sh`.

# A flood of large writes passes a prefix's limit

Part of row K61. **Found by** a tester, which was a model: a flood went 13 MiB past a limit.

**Cause.** A write counted only once its register was sealed, for other shards only after the step, and for other owners only once it had reached them.

**Fix.** A node counts each write's growth for its prefixes from when it runs until it is answered (`quota/underway.go`). A costly write waits while that, at every owner, would take half of what is left. The growth is what `register/cost.go` says.

**Test.** `TestLargeWritesThatArriveTogetherStopAtAPrefixsLimit`.

**Cost.** Near a prefix's limit, a node has one large write to it under way at a time.

**That was not enough.** A write is answered once a majority has it, so the other members may not have seen it yet. The known bug's script allowed seven values of 1 MB in 4 MiB, and one run of six still stored eight.
To wait for all members would close that. But an owner drops the answers that come after a majority's, and one slow member would set the pace.
On busy cores, three runs of six stored eight.

**Rejected, by arithmetic.** To count a write as under way for a quarter of a second after its answer. A small prefix would then take four large writes a second at each node, though it deleted as much.

**Tried, and not kept.** A large write stayed under way until every peer that is heard had answered its batch of accepts, or for a quarter of a second. One run of ten still stored eight.

- A member whose link is backlogged is left out of large changes, growth too, and so owes no answer. In the simulator, two owners whose link had just gone from 10 ms to 90 stored ten values where five reach the limit, with the change as without.
- By reading: a large accept waits in a lane, where later batches pass it, and their answers settle its debt.
- By reading: two shards can both find room before either has counted its write.

`Links.Answered` allows for lanes. But it trails by two heartbeats even on a free link, which would set the pace near a limit.

## The second fix

That pace is the price, and only growth near a limit pays it. A costly write that adds 8 KiB or more now counts until every member that is alive has read it, by `Links.Answered`, and lacks nothing of the slot. That covers lanes and members that were left out.
It counts for 0.35 s at most, or a member that is far behind would fail the next write, which waits for 0.4 s. The count and its check are one atomic step, so only the first of two shards finds room.
Cheap writes no longer count at all, which spares each three atomic additions and two lookups of its prefix.

The script, on three busy cores, then stored 5 to 7 values in ten runs. In one of those, three writes got `TRYAGAIN`.

**A wrong turn.** A write was to skip the wait once the prefix is full, since it would be refused anyway. But the registers of waiting writes are open already, with the room of that moment. All ran when the first was sealed, and 12 values were stored in place of 6.

**Test.** `TestOwnersThatHearEachOtherLatePassAPrefixsLimitByAValueEach` has the two owners from above, and replaces the script. It has a planted mistake.

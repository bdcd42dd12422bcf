# Room was judged key by key, and by several measures

**Found by** testers, which were models.

**How it showed.**

| Script | |
|---|---|
| `full-node-refuses-a-delete-of-several`, `delete-of-several-keys-gets-oom` | A delete with an id got `OOM` if its first key was absent or only read. |
| `full-node-refuses-a-pop` | `ZPOPMIN` with an id got `OOM`. |
| `receipts-pass-a-prefix-limit` | A full prefix grew to 497%, by receipts that were paid for outside it. |
| `bindings-pass-a-prefix-limit` | A full prefix tripled by `BOUND`. |

A delete of an absent key with an id got `OOM` too.

**Cause.** A node judged each key alone. A prefix counted what any other key freed. Neither counted a binding, or a sorted set's index.

**Fix.** `register/cost.go` says what an operation costs, over the keys that share the limit, and `hasRoom` judges that for node, disk and prefix. A key may grow at the limit if the others free more.
From 110% of a node, and at a disk's brim, each key is still judged alone, since members see one register at a time. A delete of an absent key may leave a receipt up to 105%.
By reading, full disks would refuse the receipt of a delete of several keys whose undo keeps the value, so the owner now refuses that first.

**Tests.** `TestRoomGoesByTheWholeOperation`, `TestWhatIsFreedOutsideAPrefixMakesNoRoomWithin` and `TestAValueThatAnUndoKeepsMakesNoRoomOnADiskForAReceipt`. The five scripts pass.

**Cost.** Deletes of absent keys share the twentieth that is kept for renewals.

**Not done.** The member's `grows` remains, since consensus cannot read values. So do `awaitsRoom` and `applyReserved`, which pace writes before their cost is known, and still take a write for about 1 MiB.

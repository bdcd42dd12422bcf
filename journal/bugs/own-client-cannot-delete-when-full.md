# Our own client could not empty a full node

Row 48 of the list of known bugs. The manual admitted it, and a tester, which was a model, reproduced it.

**How it showed.** On full nodes the Go client deleted 45,665 of 295,000 small keys, and then got `OOM ... delete keys`.

**Cause.** A delete's receipt is larger than a small value. An acknowledged receipt goes with its register's next write, and a deleted key has none. So each delete added memory for a whole window, up to the ceiling.

**Fix.** While a member is short of room, tidying removes an absent register whose receipts are all acknowledged in lanes that have declared it. Its fence passes to the slot's header, which must be chosen first, as for a version and a horizon.
That takes a few seconds, so such a delete at the ceiling gets `TRYAGAIN`, which our clients wait out. The script now deletes all 295,000 keys in 7 s.

Passing the ids to the slot's *horizon* would need no format, but would give `IDEXPIRED` to every write in doubt in the slot. Keeping a record with only a fence still grows by about as much as a small value frees.

**Tests.** `TestOneLaneEmptiesAFullNodeWithoutRunningAnIDTwice`, which sends each delete again after a restart and has a planted mistake, and `TestADeletedKeyLeavesItsFenceToTheSlotWhenRoomIsShort`.

**Cost.** A header may end with a fence, so this needs version 5. In such a slot an `ack~` id that is seconds late is refused on any key, and is sent again. Deletes with UUIDs or plain lanes, and those whose lane the owner has forgotten, still wait for the window: their receipts are promised.

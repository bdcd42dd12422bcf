# Short writes that make large values overran small disks

**Found by** a developer, which was a model, while comparing the measures of room. It was shown on engines with real stores, and not on real nodes.

**How it showed.** Two of three members had small disks. A burst of 400 writes like `SETRANGE key 10000 x` left their slot without an owner, so that nothing could be deleted either.

**Cause.** Limits and prefixes went by what an operation adds, as `register/cost.go` works it out. But `awaitsRoom` paced writes by the size of the requests, and `applyReserved` by the first key's string. So the owner proposed more than a majority would take.

**Fix.** A write that is under way counts for what it adds, if that is more than its own size. Both go by that.

**Test.** `TestAnOwnerPacesShortWritesThatMakeLargeValues` failed before.

**Cost.** A new key counts 64 bytes and its name more in an owner's queue.

**Left.** Members still judge one encoded state at a time, by `Slot.Grows`, since consensus knows no operations. The simulator holds each proposal against that rule.

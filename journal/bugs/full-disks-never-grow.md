# A cluster whose disks were full could not grow

A new find, by a tester (a model), with `full-disks-never-grow`.

**How it showed.** Three equal disks filled. Status advised adding nodes, and three joined, but they held no slot after 43 s. A replaced disk was never refilled either.

**Cause.** An owner with a full disk only ever tried to hand its slots over. With every member full it found no successor, and never began the move that would have brought one.

**Fix.** A hand-over comes first only if the owner is stopping or stalled, or a successor exists (`rebalance.go`, `getsRidOf`). Otherwise the slot moves as usual; headers are exempt from the brim.

**Test.** `TestASlotMovesThoughAllItsDisksAreFull` failed before.

**Cost.** None that was seen.

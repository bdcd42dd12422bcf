# `recover` leaves keys in a slot that "starts empty"

**Found by** a tester, which was a model (row N14). The majority was lost during a refill. About 710 of 3,000 accounts were in the slot afterwards, and `import --slots` kept them beside the backup's.

**Cause.** A refill copies registers in the order of their hashes, and the header is one of them. A copy without it counts as none, and `Refound` wrote a new header over what was there.

**Fix.** `Refound` first drops what the node has of the slot.

**Cost.** Those remnants are destroyed, where they used to be served.

**Test.** `TestASlotThatIsFoundedAnewIsEmpty` failed before. The script passes: no account is left, and all 1,500 pairs add up after the import.

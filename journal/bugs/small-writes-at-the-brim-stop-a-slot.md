# Small writes that met the disks' brim stopped their slot

**Found by** the simulator, once its runs went on at full disks. It was not tried on real nodes.

**How it showed.** Two of three members were just below their brim, as after some deletes. Two small writes were under way. The slot then answered nothing, not even reads or deletes, and no takeover ended.

**Cause.** A member told owners of its brim at the same byte from which it refused growth. The first write took it there, and it refused the second, which the owner had stored. Every takeover found that state, and no majority would take it.
`awaitsRoom` paces only writes that add up to a large change. Full disks refuse most growth long before the brim, but not a pop whose receipt is longer than its item.

**Fix.** A member tells of its brim a thirty-second of its capacity before it. The receipts of deletes had such a margin already.

**Test.** `TestSmallWritesThatMeetTheBrimStopNoSlot`, with a planted mistake.

**Wrong guess.** The first story gave all three the same disk, and passed without the fix: an owner sees its own brim at once.

**Left.** A disk that loses more than that margin at one stroke, with writes under way, can still stop a slot until it gets room. The simulator showed that only by telling nodes a smaller capacity than their files had taken.

**Cost.** Only deletes are allowed from about 3% of the room earlier.

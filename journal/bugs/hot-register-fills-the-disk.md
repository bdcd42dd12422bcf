# One busy register made the data file grow without end

**Found by** a profile of `bench hot` at 9280c1ca, in which 8% of the time went to `fallocate`. With under 10 MB of data, a node's file grew by 105 MB a second, and passed 1 GB in ten seconds.
Only a pass would have stopped it, at half of the disk. ed15fc2 with one engine stayed under 35 MB.

**Cause.** A slot's turn carries a register's parts in the order of their IDs, and went on until it found no more. A busy register gains packs of receipts at the end of that order.
Its shard does only its share of the carry, a quarter here, so the packs came faster than they were carried. The turn never ended, and no commit was freed.

**Fix.** The turn notes the newest part when it reaches the register, and stops there. Later ones are in later commits anyway. The file now stays at 67 to 69 MB.

**Test.** `TestATurnEndsThoughItsRegisterGainsPartsFasterThanTheyAreCarried`.

**Why no test saw it.** The carry's tests have one engine, whose share is all of it. The figures report the bytes written, and not the file's size.

# A returning node never had room for a rewritten collection

**Found by** a tester, which was a model.

**How it showed.** A hash that took two thirds of the limit was rewritten while a node was away. The node stayed behind at 114%, and all growth got `OOM`. On a small disk it stayed behind too.

**Cause.** The new state is put together in a draft beside the old one, and the two did not fit.

**Fix,** since [replaced](refill-stops-a-slot-with-one-node-down.md). The member tells the owner how large a slot would fit in place of its copy. If the owner's would, it writes the header again without that member. Once that is chosen, a trusted majority of others has all that the member has. The member then drops the slot, with its grant, and is refilled. This needs protocol 7.

**Wrong guess.** That a disk would refuse pages at its brim, as memory does. It never showed the brim: the draft counted as a second copy from its first moment, and the disk then took no records at all. A catch-up now begins no draft that would pass the brim.

**Tests.** Four in `paxos/copy_test.go`, one with a planted mistake, and the simulator's `TestAMemberReturnsToACollectionThatItCannotHoldTwice`. The exhaustive search has no brim, and so no such refill.

**Cost.** The whole slot is copied, and meanwhile the member counts in it as an empty disk.

**Left,** by reading: while no majority of others is up, the member must keep its copy, and stays full until one is. A vouch or a takeover still begins a draft without asking the disk.

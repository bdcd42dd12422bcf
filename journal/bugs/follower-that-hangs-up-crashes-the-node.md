# A follower that hung up killed its node

**Found by** two testers, which were models, with this script and `prefix-subscriber-that-leaves-crashes-the-node`.

**How it showed.** A `PSUBSCRIBE` client closed its connection while a value of 16 KiB or more was sent. The node panicked on a nil pointer.

**Cause.** A large value is written from where it lies, in the middle of the loop over messages. A failed write closed the session at once, which ended its subscriptions, and the loop went on with them.
An eviction did the same from the same place, with no failed write.

**Fix.** No write closes a session. It is *abandoned*: it behaves as if its socket stayed full, runs nothing more, and is closed at the end of its visit. So no caller of `send` needs a check.
The other users of `poll.Socket.Write`, both in package `transport`, return at an error.

**Tests.** `TestAnyWriteMayFailOrFallShort` lets each write of four conversations fail, take nothing or take half, at six sizes round the thresholds. It panicked before, as did `TestAFollowerMayBeEvictedInTheMiddleOfAMessage`. Both scripts pass.

**Beside it.** A session that was being closed still ran a `PSUBSCRIBE` that it had put off, and confirmed it. `leave` now drops that command (`TestASubscriberThatIsBeingClosedConfirmsNothingMore`).

**Cost.** None.

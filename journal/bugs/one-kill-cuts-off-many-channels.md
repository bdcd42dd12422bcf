# One node's death, or one dead channel, cuts off the agent's other subscribers

**Found by** two testers, which were models. **It is open.**

**How it shows.** With 12,000 channels, the kill of one node of three disconnected every listener. With 30,000, none heard a message for over 40 s. And one subscription to a channel that is down cut off the subscribers of sound keys and channels.

**Cause.** A login's subscriptions share one connection, and are sent again with a command each (`appendCommands`). A node takes channels one after another, each with a round to the majority, so those behind a dead one wait. `failBlind` gives them all one timeout together.

**No fix was tried.**

**Test.** [`one-kill-cuts-off-many-channels.sh`](../../test/known/bugs/one-kill-cuts-off-many-channels.sh), [`one-dead-channel-cuts-off-sound-subscribers.sh`](../../test/known/bugs/one-dead-channel-cuts-off-sound-subscribers.sh), expected to fail.

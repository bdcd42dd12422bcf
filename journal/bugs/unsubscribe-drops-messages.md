# `UNSUBSCRIBE` dropped messages that had been published

**Found by** a tester, which was a model.

**How it showed.** A subscriber that was behind sent `UNSUBSCRIBE`, and read up to the confirmation. It got 127 to 174 of 2,000 confirmed messages, and no error. Valkey gives all.

**Cause.** A channel's subscription ended as a key's does: at once. What the connection had not taken was dropped, and so was what the node had yet to read from the owner. `RESET` did the same.

**Fix.** The command waits for its connection's earlier ones, learns each channel's newest number, and is answered once the messages up to that have been sent (`subscription/closing.go`).
To send only what the node holds would not do, since a `PUBLISH` can be answered before a subscriber's node has its message. The number comes from a second watcher of the feed, whose start is as fresh as a read. So nothing new is asked of an owner.
If the channel cannot be read for 3 s, the connection closes, as it would have anyway.

**Cost.** To leave a channel takes a round trip to its owner, and later commands of the connection wait for that.

**Test.** `TestASubscriberThatIsBehindGetsItsMessagesBeforeItsSubscriptionEnds`, in `test/e2e`, which failed before.

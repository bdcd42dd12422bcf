# The go-redis package sent no `SUBSCRIBE` before the first read

**Found by** a tester, which was a model.

**How it showed.** A client subscribed, a message was published a second later, and the client then began to receive. The message was lost, 5 times of 5.

**Cause.** The connection does its work in `Read`, and go-redis reads no reply to `SUBSCRIBE`.

**Fix.** A subscriber's connection has a goroutine that starts its commands while nobody reads, and leaves their replies in the session. It cannot call `Next`, whose deadline is the reader's.

Two tests of followers had used the bug to keep a subscription from starting until after a deletion, and failed once it was mended. They now refuse its dials for that time.
A connection that is replaced with replies unread may have a deletion among them, so its successor is warned that some may have been missed. That is by reading, and has no test.

**Cost.** A goroutine for each `PubSub`.

**Test.** `TestASubscriptionLeavesBeforeItsFirstRead`.

# A slow subscriber fell minutes behind

**Found by** a tester, which was a model. With 140 changes a second and a handler of 50 ms, the surge recipe showed a value that had expired 5 s before, with 56 s of old states to come.

**Cause.** A node skips only once its socket is full, and the kernel holds thousands of small messages. The packages took one message at a time from there. It reproduced in Python and JavaScript, and Go had the same loop.

**Fix.** The packages read what has piled up, and pass on each key's newest. Python and Go do so once the caller has been away for 10 ms in all, until a gap of 1 ms, and for no longer than it was away, or 1 s.
JavaScript lets the event loop turn once, and takes all that has come. asyncio passes news on only when the last has been read.

**Left.** A node cannot know what a stock client has read, so for those the manual says when skipping starts. The tester's script still fails for its stock client. go-redis's `Channel` has a queue of its own.

**Why no node can mend the rest.** Take two clients that both empty their sockets at once, as ioredis does. One handles each message there, and the other queues them for a slow handler. Their packets are the same.
To keep the second within 3 s, the node would have to send both about 20 messages a second, and for any such rate there is a slower handler. A smaller send buffer would only shorten the backlog: the script's 50 KB fit in the client's own.

**Cost.** A message in Python or Go can be 1 ms later.

**Tests.** `test_a_slow_subscriber_skips_to_the_newest`, `TestASubscriberThatComesSeldomGetsTheNewest`, and "a subscriber skips the states that have piled up". The suite has no case, since its drivers read at once.

**The node's own part** of the backlog has since been cut. A subscriber's socket has `TCP_NOTSENT_LOWAT` at 16 KiB, so skipping starts once the client's window has closed.
The rest of a write that meets that limit is still handed to the kernel. Kept in the node, it would count toward the memory at which clients are closed.
In `TestOldStatesDoNotFillTheNodesSendBuffer`, over 1,980 of 2,000 states of 1 KB came before the last, and now at most 300. It costs three system calls whenever such a socket fills. The script still fails, for the reason above.

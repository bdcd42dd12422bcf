# ioredis lost its sharded subscriptions for good

**Found by** a tester, which was a model, among the newest fixes.

**How it showed.** After 30 s of slow replies, a client was `ready` and heard of 4 of its 20 keys.

**Cause.** The package told a subscriber of an outage by closing its socket. ioredis subscribes again with one command for each sharded key, and remembers only what was confirmed. The next close refused those that were still queued.

Closing had by then caused four bugs, each mended by a special case: [lost guards](ioredis-subscriber-loses-its-watch.md), [a busy client that was never told](busy-js-subscriber-is-not-told.md),
[writes past their deadline](ioredis-subscriber-sends-writes-past-their-deadline.md), and this. It also broke the rule that trouble never closes a connection.

**Fix.** The package has the client emit the error, and closes nothing. ioredis gives a connector a function for that. The special cases are deleted. The tester's idea, to confirm subscriptions while closing, would have been a fifth.

**Also mended.** By reading, an open `MULTI` or a long `REG.WAIT` delayed the error, since the close had to wait for them. Both reproduced. Python and Go subscribe on connections that carry nothing else, and never closed them for this.

**Cost.** A program sees `error`, but no `reconnecting` or `ready` after it.

**Tests.** In `sockets.test.js`, "sharded subscriptions outlast slow replies and an outage", and the two that end in "does not hide an outage from a subscriber".

# An ioredis subscriber's writes were sent long after their deadline

**Found by** a tester, which was a model, among the newest fixes.

My first fix for [busy-js-subscriber-is-not-told.md](busy-js-subscriber-is-not-told.md) caused it. It closed the socket on commands that had not run, and ioredis sent them when it had a connection again, after the outage. Their answers were true, but far past `commandTimeout`.

Those commands are now refused before the socket closes, with no wait in between, or a caller that retries at once would keep it open for good. The test there also wants a reply to each.

**Later.** The error [no longer closes the socket](ioredis-drops-sharded-subscriptions.md), and this code is gone.

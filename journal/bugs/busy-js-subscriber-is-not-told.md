# A JavaScript subscriber that kept sending commands was not told of an outage

**Found by** a tester, which was a model, among the newest fixes.

The error closes the socket, which waited until no command was left, and in an outage there always was one. Now it closes after the present batch, outside a transaction. The commands behind are [refused](ioredis-subscriber-sends-writes-past-their-deadline.md).

The test is "a subscriber that keeps sending commands is told of an outage".

**Later.** The error [no longer closes the socket](ioredis-drops-sharded-subscriptions.md), and this code is gone.

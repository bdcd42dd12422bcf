# A subscription to keyspace notifications never reported anything

**Found by** a tester, which was a model. `SUBSCRIBE __keyevent@0__:expired` was confirmed, sent one message, `0`, and then stayed silent while keys expired.

**Cause.** Every channel is a key, and this one was taken for a key that is absent. The same held for `__keyspace@0__:KEY`, for `SSUBSCRIBE`, and for `__redis__:invalidate`, the channel of client-side caching under RESP2.

**Fix.** Those three prefixes are refused, with the remedy: subscribe to the key by its name, which reports its expiry too. `CONFIG SET notify-keyspace-events` gives the same error, and `CONFIG GET` says that they are off.
A key with such a name can still be followed by `REG.WAIT`.

To deliver them was not an option. A watch gives a key's latest state, and may skip some. Notifications are events from all keys, which every owner would have to send to every subscriber's node, and keep through a failover.

**Test.** `TestBuiltins`.

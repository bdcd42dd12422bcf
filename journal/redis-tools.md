# What Redis's monitoring tools are told

redis_exporter 1.45 ran, but showed no keys, memory or commands. It now gives 58 lines for a small cluster, with the right counts of keys and of expiring keys. It still logs once that `LATENCY` is unknown.

## The count of keys

No node knows it. Its table also holds deleted keys, slots' headers, and keys that are past their end. So `INFO keyspace` asks every slot, as `DBSIZE` does.

| Option | Why not, or why |
|---|---|
| Each node gives the keys that it owns, as in Redis Cluster | A plain client would get a fifth from `INFO`, and the whole from `DBSIZE`. |
| Count at every `INFO` | ioredis sends `INFO` on each connection, so most of all after a failover. Members campaign first for the slots that requests await, and a count awaits them all. |
| Count on a timer | An idle cluster would pay for a line that no one reads. |
| **Count for `INFO keyspace` and `INFO ALL`, which the exporter sends** | A slow count is reused for 20 times its excess over 0.2 s, so one node's monitors keep it counting for little of the time. The reply waits half a second at most, so the other sections still come without a majority. |

The exporter needs `expires` on that line too. A page of a count now ends with that number, from version 6 on.

## Commands

A command costs one addition to a table of its worker when it is parsed, and one when it is answered. Redis counts the time that a command runs. Here that is a microsecond and tells nothing, so `usec` and `SLOWLOG` have the wait for the reply.

By then the command's words are gone, and to keep them would cost every command a copy. So an entry has only the name and the first key, which also keeps values out of the log.
Under overload every command is slow, so a worker adds one entry a millisecond at most.

# Watching many keys on one connection

`REG.WAIT` took a connection for each key, and each waiter polled the owner by itself every 500 ms and was sent the value each time. A thousand idle
waiters on a 64 KiB value made the nodes send each other 105 MB/s. The aim was 40,000 clients with ten keys each, 1,000 changes a second, 20 ms
to the watchers at p99, and writers no more than 1.5 times slower at p99.

## How a node hears of changes

| Option | |
|---|---|
| The owner keeps lists of subscribers, and pushes | The least traffic when idle. But the lists die with the owner, a deposed owner does not know that it should be pushing, and a push must wait until its state is chosen. Each of those is solved already, for reads. Not built. |
| Each member watches its own copy | No traffic, but an acceptor's state may never be chosen, and in a large cluster most nodes are not members. Not built. |
| **One held read for each key and node** | The engine needed one new shape of reply. The price is two small reads a second for each idle key, and they are also how a node finds that it is cut off. |

With 500 idle waiters on a 64 KiB value, five nodes now send each other 26 kB/s, against 13 kB/s with none.

Sharing has two traps. A node's copy lags, so a client that has just written version 9, or seen it on another node, could be shown 7. A new watcher
therefore waits for a read that began after it came, which all who come meanwhile share, and which carries no value if the copy is current. The Go client has the
same problem one level up, and solves it by subscribing again. And an absence reads as version 0, which orders nothing: a late "absent" could follow a newer
value. Messages carry the stamp that `WATCH` uses, and an absence is always reported with it, even to a node that knows of an earlier absence.

A node that cannot read a key closes its subscribers' connections after 3 s. Pub/sub has no error message that stock clients would pass on, but they all notice a close.

## Who goes first

A change marks its watchers and wakes their sockets, and each connection writes the newest state when its turn comes. At full size that is 80,000 messages a
second on each node. A profile put 75% of a node's time in the `send` system call, and about 5% in the feeds, so there was nothing to gain but the order of work.

The first build (6937d3e) put woken sockets in the queue of new input. Writers then stood behind whole fan-outs. Since d7fdf7c they have a queue of their own, which
gets 50 µs at the end of each turn. A plain lowest priority would starve them in an overload.

`regrid bench watch --conns 40000`, with five nodes of two cores and five cores for the generator, on loopback, for 6 to 10 s. Every run is here. Times are
p50 / p99 in ms, from when a write was due. Other work shared the disk, which is why the unwatched p99 varies so much.

| Queue | Steal | Writes, unwatched | Writes, watched | Ratio of p99s | Change to watcher |
|---|--:|--:|--:|--:|--:|
| With input, before the workers' turns were reworked | 0.3% | 1.5 / 45.6 | 3.1 / 10.1 | 0.22 | 5.5 / 15.4 |
| With input | 0.0% | 1.4 / 5.5 | 2.2 / 6.8 | 1.24 | 3.6 / 10.0 |
| | 0.5% | 1.5 / 3.9 | 3.8 / 74.8 | 19.4 | 7.2 / 93.7 |
| | 19% | 5.4 / 52.7 | 13.7 / 99.8 | 1.89 | 39.7 / 182 |
| Their own | 0.1% | 1.4 / 2.9 | 1.7 / 13.0 | 4.44 | 4.1 / 20.7 |
| | 0.5% | 1.4 / 4.0 | 1.7 / 4.2 | 1.04 | 3.7 / 12.4 |
| Their own, and 0d89f1e | 0.2% | 1.7 / 10.9 | 1.8 / 5.2 | 0.47 | 4.3 / 15.4 |
| | 2.5% | 1.6 / 5.3 | 2.2 / 7.5 | 1.43 | 5.5 / 18.8 |
| | 20% | 9.1 / 40.2 | 5.9 / 20.2 | 0.50 | 29.6 / 105 |
| | 21% | 7.6 / 24.6 | 6.4 / 22.0 | 0.90 | 39.2 / 165 |
| | 31% | 7.9 / 20.2 | 9.2 / 34.1 | 1.68 | 64.5 / 297 |

No message was wrong or missing in any run. On a quiet host both aims were met in three runs of four. The ratio of p99s is mostly noise at this length, and the medians say
more: watchers made a write 1.6 to 2.5 times slower with the shared queue, and 1.1 to 1.4 times with their own. The nodes use 1.6 to 1.7 of their two cores, so
a host that steals a fifth leaves the watchers short, as it should, and not the writers.

The difference is plainest when all 40,000 watch the same ten keys (`--registers 10`, one run each, 30 writes). The slowest write took 65 ms with the shared queue and 3.8 ms
with the last build, and a change reached its watchers in 117 and 71 ms at p99. 0d89f1e, which keeps the driver of the engine from waiting for the lock of a fan-out, came from
reading the code, and was not measured by itself.

A pipelined rush answered 1.35, 1.18 and 1.14 million operations a second before watches and 1.44, 1.14 and 1.10 million after, in turn, as steal rose from 1% to 5%.

## How long silence can last

In storms a subscriber had been up to 7.7 s behind with no error, under a timeout of 3 s. The manual promises an error if no node serves within the timeout, and that a node closes the connection once it cannot read a key for 3 s. Neither was kept.

| Where | Cause | Now |
|---|---|---|
| The node | It counted from the end of the first read that failed. Each try could be held for 0.5 s, and fail 0.8 s later. | It counts from that read's start, and retries are not held. With an owner out of reach, the close comes after 2.5 to 3.2 s of simulated time, where one run took 5.0 s. |
| All clients | They counted from when they left the first node, which takes up to 1.75 s. | They count from the last thing heard. A second node always gets 0.5 s. |
| All clients | They looked at the time only when an attempt had failed. | The Go client has an alarm. The packages shorten their waits, and read a key as soon as they have connected again. |
| The packages | After a close they dial the same node. If that could not read one key, each change of another put the probe off, until the node closed again. | Only a key that is still awaited puts it off, and the probe reads such a key. |
| The Go client | By reading: a dial or TLS handshake had 5 s, against the promise of 2 s. | It has 1.8 s, and 5 s after one that has timed out. No test covers this. |

Five nodes, with proxies between them, and a timeout of 3 s. These are seconds from the fault to the error, one run each, for the Go client, go-redis, redis-py and ioredis.

| Fault | 80ced39 | After |
|---|---|---|
| All paused | 5.4, 4.9, 4.9, 4.8 | 3.0, 3.3, 3.3, 3.2 |
| All cut off from each other | 4.1, 4.0, 4.1, 3.9 | 3.0, 3.1, 3.0, 3.0 |
| Two paused, one cut off, one killed | 4.2, 5.8, 5.4, 5.4 | 3.0, 3.0, 3.5, 3.4 |
| A stock subscriber's close, in the last two | 3.5 | 3.0 |

In 55 s of pauses, kills and cuts in turn, two at a time, the longest lag without an error was 4.7 s before and 2.7 s after. The proxies were slow, and the key was often not served. An earlier storm on the old build
reached only 2.3 s. So 7.7 s itself was not seen again, though these causes add up to more.

One wait remains. If a node reads all of a subscriber's keys but one, only its close tells the client, and the timeout starts then. Probing every key would cost each subscriber a read for each, and an error before the close
would reach stock clients too. So the packages' README names those 3 s.

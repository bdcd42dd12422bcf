# One specification and one suite for all clients

## The problem

The packages kept exact counts through kills and freezes. Tried as a new user would, they applied writes twice on a healthy
cluster, lost acknowledged adds, swapped two writes, showed an old price without limit, and failed behind a load balancer. Each
fault had been found in one language. Reading for it in the others found nearly all of them there too, and three in the Go client: shared
lanes, one node's `TIME`, and a watch that trusted `PING`. Killing nodes had missed them because it makes only one kind of failure,
and never at a chosen command.

So there is now [one page](../clients/SPEC.md), and one suite that runs eleven kinds of client through its cases.

## Decisions

**Codes.** Clients matched two sentences. A new first word for each would be cleanest, but the released packages take an unfamiliar error
as final, even in doubt, so new nodes would have made them unsafe. The fence needed no change: `NOTAPPLIED` that ends in a number. The
id that is dated ahead keeps its sentence and ends in `(IDAHEAD)`. Each client has one line for nodes that lack that. Asking
`REG.RESOLVE` after any error in doubt does most of the work without codes, but not for this one, which `REG.RESOLVE` gets too.

**Order.**

| Option | Outcome |
|---|---|
| Send the whole batch again under the same ids | The old way. A refusal that was lost with the replies lets the first write run after the second. |
| Resolve only the later writes | Not enough. The first one's old attempt can wake in a frozen node after the second has run elsewhere (`late-attempt`). |
| One write of a key at a time | Safe, and a hot key on a shared connection gets one write a round trip. |
| **Resolve every write in doubt whose key has another open, last first, in one pipeline** | Chosen. It costs one round trip, and only after a failure. |

The same reading found that a repeated `FLUSHALL` deleted the write behind it, whose receipt then said that it had run.

**Closing.** Feeding the owed replies before the end of the stream does not work: redis-py's parser refuses to read once it has been told of
the disconnection. So a close by another task or thread is left to the one that is owed replies. The asyncio cluster client has a second way to
repeat writes. If one node has no free connection, it runs the pipeline again for every command whose reply is not yet there, or is 0 or nil.
That node's share now waits for a connection.

**Lanes** are named with each connection. A copy's first write, on its dead socket, can still get `UNKNOWN`. Renaming a lane that has been idle for a
second would prevent that, but leaves a receipt behind for the whole window each time, which is the cost of UUIDs. Node's random generator lives
in the process, so its names also take in the clocks.

**Time.** `TIME` is one node's wall clock, and a vote among nodes would be more code in four clients. `REG.FLOOR key IDS` already gives the agreed
time that ids are judged by, on released nodes too.

**Subscribers.**

| Option | Outcome |
|---|---|
| `PING` | A node without a majority answers it. |
| Have such a node refuse `PING`, or close sooner than after 3 s | Nothing for released nodes, and stock subscribers would be dropped at each slow failover. |
| Subscribe again as a probe | Sends the whole value each time. A key of the package's own may be beyond the user's rights. |
| **A link of its own in RESP3, which reads a watched key after 0.75 s of quiet** | Chosen. In the suite a change came 0.77 to 0.92 s after a cut, and 1.77 to 1.92 s after a freeze. |

The price is 1.3 small reads a second for each quiet subscriber: 53,000 for 40,000 of them. That has not been tried under the full load.
The package now makes the confirmations itself, so the library never sees a failover, and a subscribed JavaScript connection can write again.
ioredis's `Cluster` builds its subscriber from a fixed list of options without `Connector`, so the package's state rides in `family`.

**Balancers.** A client cannot tell a balancer from a node by its address, since a host name or `localhost` is not in `CLUSTER NODES` either.
So it goes by what happens. A working socket that merely closes is dialled again, and a learned address that has never answered is followed by the client's own.

**Patience** used to grow with attempts, to 2 s. A reply that took longer never came, whatever timeout the user had set. It now grows only with silences, and
without a limit but that timeout.

## The suite

Every fault is played by proxies, so all cases share one cluster and run side by side. One language takes 9 to 32 s on a busy machine. All of
`test/clients/run.sh`, with its builds, took 167 s on two cores that other work shared. It passes against released nodes too.

To see whether the cases can fail, fifteen of the rules were taken out of the Python package, one at a time. Fourteen were caught.
The lane that is kept after `UNKNOWN` was not, since that case's outage also replaced the connection; it now uses one that does not.
`balancer` at first asked only for success, which the old behaviour reaches in the end, so it counts connections.

A first `lease-waits-in-line` had three waiters and wanted them served in order. That is a race against a turn of 0.1 s, and it failed once under load.
It now checks what a client controls: it waits at least its turns, and clears the tickets before its own.

## A second reading

A reader who wrote none of it went through the Go client and the three packages. Each finding became a case first, which failed as below.

| Finding | Failed in | Cause | Mended by |
|---|---|---|---|
| A lease's block began after the lease had ended (`lease-comes-late`, `line-is-slow`). In JavaScript its signal then never fired. | All ten kinds of wrapped client | One renewal freshened a slow grant, but could be as slow. And leaving the line came after it, with nobody renewing. | Freshening last, and starting again if under a tenth is left. The Go client already renewed from the grant on. |
| A subscriber to two keys kept an old value of one for ten minutes, with no error (`key-out-of-reach`, `key-without-majority`). | All nine that subscribe | In a partition of a large cluster a node can read some slots and not others. It closes the connection, but the other key's state had proved it good, so it was dialled again. | A node has served only when every key's state has come. The Go client already counted by key. |
| A repeat under the caller's own id got `ERR CLUSTERDOWN`, which promises that no attempt ran (`given-id`). | All ten | The package counted only its own attempts. | `UNKNOWN`, as in Go. Starting such a call in doubt would have resolved, and so closed, ids that were never sent. |
| `Resolve` of a script that had failed with a code of its own was `ErrUnknown` for ever (`script-error-resolved`). | The Go client | Only `Eval` asked whether an unfamiliar error was the saved reply. | `Resolve` asks too. |
| For a user without the right to `UNSUBSCRIBE`, the end of one watch failed another key's. Found by trying the manual's rights. | The Go client | That reply had no place in the queue of those awaited. | It has one. |

The first two are rules that the Go client had and the specification lacked, so the suite never asked for them.

Read, and found sound: lanes through hedges, renames and fences; the order of resolving; `Update`'s batches; and the stamps of absences. Two things were left.
A user without the right to `MULTI` has a transaction's steps run one by one, as in Redis. A script that fails with `TRYAGAIN` or `CLUSTERDOWN` is tried until the timeout, and changes nothing.

## What it costs

The client's CPU for one `INCR`, in µs, against one node. Three runs each, old and new in turn; steal was not recorded.

| | One at a time: before | after | 1,000 in flight: before | after |
|---|---|---|---|---|
| redis-py | 136, 146, 156 | 137, 161, 140 | 13, 22, 21 | 16, 21, 17 |
| ioredis | 121, 116, 108 | 131, 129, 133 | 6.8, 6.8, 8.4 | 9.6, 11.0, 7.9 |

Python shows no difference, and JavaScript about 15 µs a round trip.

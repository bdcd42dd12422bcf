# The Go client and backups

Silence has since been handled by [hedging](hedging.md), and [import.md](import.md) adds to the part on backups.

The figures are from three nodes and the client all on two cores, with fsync on, on a machine that was heavily shared (load 100
to 600 on 32 cores). They are floors. Where no figure is given, the choice was reasoned and not measured.
[update.md](update.md) covers `Update`.

## Lanes are numbered for each key

This held for ids of the form `lane:micros`. With [acknowledgements](acknowledgements.md), one pool of lanes for a process replaced it.

A register keeps one receipt a lane, so the number of lanes that it sees is its memory. With one pool of lanes for a process, a
key meets a different lane at nearly every write, up to the process's whole concurrency. But an id belongs to its key, so lane 0
can be in use on any number of keys at once. The client keeps a count and a free list only for keys with writes in flight, and a
key sees as many lanes as it has had concurrent writes.

A lane whose write was abandoned must not be reused, or its receipt is overwritten. A list of such lanes would grow during an
outage. Instead a generation number, part of the lane's name, is raised.

Ids count monotonic time from the start. Taking the higher of the wall clock and the last id would survive a step back, but after
a step forward and back it would leave every id an hour ahead, and refused. If a node refuses an id's date and no attempt is in
doubt, the client takes that node's `TIME`.

## Silence moves the calls and keeps the connection

Replies come in order, so a healthy node that waits out another's failover looks just like a frozen one. A ping on a second
connection would tell them apart, but 40,000 clients would each start a TLS handshake in the middle of a failover. So after 250 ms
the calls move, which their ids make harmless, and the old connection stays open to show when the node is back. If no other node
is up the calls stay, so that a slow network is slow and not dead.

The longest wait of 60 callers, with every count checked, in three runs:

| Fault | Longest wait | Longest in the second before |
|---|---|---|
| A node freezes | 267 ms, 1,130 ms, 239 ms | 12 ms, 606 ms, 11 ms |
| A node is killed | 448 ms, 67 ms, 74 ms | 35 ms, 426 ms, 8 ms |

A mistake found by reading: a failed `Wait` marked its node down while the shared connection stayed open and idle, so no reply ever
came to clear the mark. A node that is down is now pinged.

## "Not applied" needs the register's word

An operation is in doubt from the first attempt that was sent and not answered. `CLUSTERDOWN`, `TRYAGAIN`, `NOPERM` or `IDEXPIRED` on
a later attempt leave the doubt standing; a result, a saved error or `NOTAPPLIED` ends it. On `TRYAGAIN` in doubt the client sends
`REG.RESOLVE` instead of the write, so that a lasting refusal can end as "not applied". Nothing is sent on a connection before its
greeting is answered, so calls that were queued for a dead node are never in doubt.

`Eval` always sends the source. That spares a `NOSCRIPT` path, in which a retry is refused by one node after running through another.

## Speed

`BenchmarkCalls`, 2,048 callers in one process, medians of three:

| Call | A second | Allocations |
|---|---|---|
| `Add`, one key | 140,000 | 0 |
| `Add`, 10,000 keys | 73,000 | 0 |
| `Get`, 10,000 keys | 131,000 | 1, the value |
| `Eval`, one key | 74,000 | 3 |

The client took 5 µs of CPU for an `Add`. Its profile is flat, and led by parking and waking the callers' goroutines.

## Export and import

Two million small registers (148 MB): checked in 3.9 s, imported in 52 s and exported in 24 s, one run each, and the export
matched the input but for the leases' remaining time. 200,000 came through whole with a node killed during the import.

- Import reads the file twice, so that bad input changes nothing. Go's standard JSON package turns invalid UTF-8 and lone
  surrogates into U+FFFD without an error, which would restore wrong bytes, so the stricter v2 package is used.
- An export cannot see keys deleted just before it or changes after it, yet their versions, which are fencing tokens, must not
  come again. Import raises every slot's floor to 2^32 above the highest version in the file.
- The first import hung at that step. It sent `REG.RAISEFLOOR` under an id like every other write, and the floor rises only when the
  record is removed, which its receipt prevented for the retry window. The command is harmless to repeat, and now goes without one.

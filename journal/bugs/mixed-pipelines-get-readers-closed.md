# Long pipelines of writes and large reads got their readers closed

**Found by** a tester, which was a model.

**How it showed.** Eight stock ioredis clients each pipelined 6,000 rounds of `INCR`, `SET` and a `GET` of 20 kB to a node of 256 MiB, and read all the while. The node closed them for the memory that they held, and they sent their writes again: 6,000 `INCR`s counted 7,929.
In one run of 10 s each, f835d525 closed 42 connections, and a build that [sets input aside](long-pipeline-hangs-its-writer.md) 125. A whole run of that closed 346.

**Causes.**

1. A node starts as many reads as its guess of their replies allows, and the guess followed the order in which replies *arrived*. A connection's writes are answered all together, before or after the reads between them. Their short replies brought the guess down to a few bytes.
2. Any guess can be wrong, and the node's only remedy was to close the connection that held most.

**What failed.**

- To let only commands after the last large reply lower the guess. That covers writes that are answered late, but not early ones. Four runs closed 0, 1, 0 and 1 connections.
- To count the input that is set aside apart from the quota, or to limit the replies that wait behind a slower one.
- To hold a connection to 256 KiB of expected and unsent replies once half the quota is used. On busy cores, 4 of 12 runs closed connections, against 5 of 6 without it. It trusted the same guess.

**Fix.** A reply raises the guess as it arrives, and lowers it only in its turn in the line. The remedies now come in steps:

| Part of the quota for held memory | What the node does |
|---|---|
| 1/2 | Replies that the socket does not take stay in the line, where they can still be replaced. A connection with requests in flight waits at 1 MiB of expected and unsent replies. |
| 1 | The largest holders get `TRYAGAIN` for unsent replies of reads, the last first. One whose memory is mostly replies is closed only if it has taken no byte for 5 s. |
| 5/4 | Long replies of reads are refused as they arrive, since one that is partly sent cannot be. |
| 3/2 | A stock client gets `UNKNOWN` for its other long replies, such as those of pops. A close would lose those too, and have the writes sent again. A connection that still grows is closed. |

A read is not refused once a later write of its slot has started, or `GET k`, `DEL k` would delete an item unread. A read of several slots is not refused behind any write.
No reply of a command with an id is refused: it has run, and a package may have chained a write to it.

**What each change gains.** Runs of the tester's script, two at a time on three cores:

| Build | Connections closed | Reads refused, of 48,000 |
|---|---|---|
| Release 7 | 0, 6, 2 | |
| Refusals alone | 0, 0, 0 | 0, 1,476, 0 |
| Refusals, and the wait at 1 MiB | 0, 0, 0 | 766, 1,048, 2,787 |
| Refusals, and the new guess | 0, 0, 0 | 0, 0, 0 |
| All | 0 in ten runs | 0 in ten runs |

So the refusals end the closes, and the guess ends the refusals. The wait gains nothing here. It is for replies that pile up behind a slow one while the socket has room.

**Not built.** To drop a read's reply and read again later would show no error. But every later read of that key would have to be dropped too, or values could go back in time.

**Tests.** `TestASmallNodeKeepsSteadyReadersOfLongPipelines`, in `test/e2e`, is the script's load. It begins with short reads, so that even the new guess is wrong, and it failed before. `front/refuse_test.go` has a test for each step.

**Left.** A write that starts only after a read was refused still runs, as behind any refusal; a stock client must use a transaction for such a pair.
Half-sent commands, open transactions and subscriptions [were dealt with later](half-sent-command-gets-its-client-closed.md).

**Cost.** A client that does not read keeps its memory for 5 s, and others' long reads may be refused meanwhile. The ceiling is as it was.

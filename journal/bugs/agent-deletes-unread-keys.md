# A pipeline still deleted what it had failed to read

**Found by** a tester, which was a model, through the agent. It had three causes, and no fault was needed.

| Cause | Whom it hit | Fix |
|---|---|---|
| A session looked for failed reads only if a command had gone unanswered. A read that is too large is answered, so the next batch was not barred | The agent, go-redis | It always looks |
| Some limits' errors did not match the pattern for them, as for an `MGET` of 20 MB or of 1,100 keys | All | The pattern takes any "at most" or "longer than" with a number, which also covers nodes of release 7 |
| A failure barred only declared keys | All | A script stands for all keys of its hash tags, unless a node has said that it keeps to its own |

A script's own error with such words now counts as a limit too. That refuses a write which could have run, and loses nothing.
`Batch` had its own copy of this rule, and now shares the pipeline's.

**Test.** `too-large-to-tell`, which now also has its delete in a later batch, and `roamer-too-large`.

## A fourth cause: the pipeline ended by a timer

The agent cannot see what a caller has awaited, so a pipeline ended for it after 5 ms of silence. Once, on a busy machine, ioredis sent a `DEL` that long after a `GETEX` that was refused, and the key was deleted unread.
That was first called a limit, wrongly. ioredis had been stalled between two writes, and had not read the refusal. The kernel knows that.

Writing the test showed three more ways. A pipeline also ended after 100 ms of steady writing. One of over 64 MiB ended when the agent caught up with it. And a change of the login or protocol dropped the bars.

| Option | |
|---|---|
| A longer silence | Only rarer, and every refusal waits as long. |
| Repeat the read and hold the write, until the deadline | The agent does that for all that can pass. A limit's refusal never does, and an outage can outlast any deadline. |
| Close the connection in place of the refusal | Every write under way loses its id, and a library sends its queue on the next connection. |
| Send the refusal, and bar until it has left the socket | One caller writes and then reads, and another reads and then writes. Microseconds later both look the same. |
| Bar until the key is read | See below. |
| **Send one byte of the replies, and wait until that is read** | All that has come by then was written blind. No caller has the error yet, so none is refused wrongly. |

A Unix socket's `SIOCOUTQ` falls only when the client reads. TCP's falls at the acknowledgement, so there `sock_diag` is asked for the client's own socket. The 5 ms remain, for libraries that read on another thread.
A bar has no end until one is found. If the client is held back, or reads nothing for `--timeout`, the replies go out and the search starts anew with the next. So time can now only refuse a write too many.

The first version still ended the search after 100 ms of reading, for a shared connection that never pauses. Beside busy loops it lost 3 of 5 keys: Node.js keeps back what a full socket does not take, and writes it between its reads.
So the search ends with two more bytes, between which the library must have written nothing, or on a busy connection less than a socket takes.

Keys that a stock ioredis deleted unread, on three cores beside nine busy loops:

| Between the refused read and the delete | Valkey 9.1, or a node | The agent before, TCP and Unix | Now |
|---|---|---|---|
| Nothing | 50 of 50 | 0 of 50 | 0 |
| A stall of 20 ms | 50 of 50 | 43 and 45 of 50 | 0 |
| 30,000 other commands | 5 of 5 | 20 of 20 | 0 |

None of 200 deletes behind an awaited refusal was refused. A refusal took 11.9 ms in place of 9.6, in one run. Other replies take no new step.

**Test.** `TestTheAgentStopsADeleteThatWasSentBeforeItsReadsRefusalWasRead`. Its first ten cases all failed before the fix, and the one with a backlog fails with the first version.

## What is left

A write runs if its library had begun to read the refusal 5 ms before, and the caller has not looked at it. That takes a caller that waits for something else between the two, or a library that reads on a thread of its own, as Lettuce does.
The packages draw the same line: a failure stops no command that is written after its report. Valkey and the nodes run the write in every case.

**No rule can tell it.** One program starts `GET k`, sleeps, and sends `DEL k`. Another awaits the error, decides that a key which is too large must go, and sends `DEL k`. In both, the library reads and writes the same bytes at the same times.
So a rule runs both deletes or neither. With neither, that key can never be deleted, and each connection must remember every key of an outage for good. To refuse only once would still run the blind caller's second write, and nothing reaches one on another connection of a pool.

`delete-follows-an-ignored-refusal` in test/known shows it. Where the kernel does not tell what was read, as on other systems than Linux or without `sock_diag`, only the 5 ms are left.

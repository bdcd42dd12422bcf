# Large values

## Encoding a change

Sending a 64 KB value to four other members costs 256 KB for each change, however small the edit. Clients often send the whole
value back with one field changed, so the owner cannot rely on being told the difference.

A value over 256 bytes is a **base** part and a chain of **splice** parts. At the end of a round the owner compares the value
with the one that the round began with, so one piece of code serves patches, appends, scripts and whole values, and only the
last state of a round travels. Each splice adds to a debt: its size, 24 bytes for holding it, what it cuts from the value, and a charge for the bytes that a
new owner would have to move to apply it. When the debt passes the value's size, or at 2,000 splices, a new base replaces the
chain. So a value's parts never hold more than about twice its size.

The table has the mean size of one encoded change, with its receipt and its share of new bases, over 2,000 edits of a 64 KB JSON
text that is sent whole each time (`go test ./internal/register -run SmallEdits -v`).

| How the difference is found | One field | One field, resized | Five fields | Five fields, resized |
|---|---|---|---|---|
| Trim the common start and end | 81 B | 146 B | 57,990 B | 56,539 B |
| Also compare in place if the length is the same | 81 B | 146 B | 140 B | 54,426 B |
| **Also search for where the texts fall back in step** | 81 B | 146 B | 140 B | 359 B |

Trimming alone would fail the ordinary case of a counter near the start and a timestamp near the end, and also any round that
folds several patches. The search takes 32-byte anchors from the new text at doubling distances, so it needs no index of the
old value and its time follows the size of the edit. It does not find moved blocks; those are sent again.

A round costs time in proportion to the value, not the edit, because the value is copied and compared. On a heavily shared
machine, with a follower's work included, a 64 KB value took 5.6 µs for a patch, 10 to 12 µs for a whole edited value, and 98 to
148 µs for a rewrite with random bytes (`-bench Large`, two runs). The owner keeps an assembled copy of each value that has
splices and has been used; other members keep only the parts.

## Who gets a rewrite

Three builds took 500 rewrites a second of 64 KB, two runs each, by the method in [workloads](figures-8df9e75.md). They differ
only in `Limits.LargeChange` (1 GiB for the first) and `spareFor` (1 ms for the second).

| Option | Copies before the reply | 1,000 values: between nodes, disk | Ten values: between nodes, disk | p50, ms |
|---|---|---|---|---|
| Send to all | 4 | 252 KB, 700 KB | 249 KB, 637 KB | 1.5 to 1.7 |
| A majority first, the rest at once | 2 | 252 KB, 660 KB | 221 KB, 571 KB | 1.3 to 1.7 |
| **A majority first, the rest after 500 ms** | 2 | 230 KB, 644 KB | 131 KB, 394 KB | 1.3 to 1.7 |

On loopback the waits do not differ. Leaving the rest until later halves the traffic of a value that is rewritten often, and saves
a tenth otherwise. Its price is half a second with three copies and not five. Disk is twice the copies, because each commit
carries as many unchanged bytes as new ones.

**Erasure coding** was worked out, not built. With three data and two parity fragments of 21 KB, a rewrite would send 85 KB, against
128 KB before the reply and 256 KB in all, and the cluster would hold 149 KB (the owner keeps all of it) against 320 KB. That saves
34 µs of a 1.5 ms write at 10 Gbit/s. But to survive two failures all five fragments must be stored before the reply, so each write would
wait for the slowest disk, and fall back to whole copies while a node is down. A new owner would fetch two more fragments of each
large value, where today equal digests end a takeover. Edits, the common case, would gain nothing.

## Receipts are not a large value

UUIDv7 ids at 200,000 a second on one register make changes of over 16 KiB, so two members were left out. Nothing replaces such
receipts, and they followed in lumps. Worse, when a killed member came back 400,000 receipts behind, the owner grew its buffer by
`append` and fell silent for long enough to lose its slots (`onWant` 6%, the kernel clearing new pages 21% of a 2 s profile).
With the data on tmpfs and a shared machine:

| Build | p99 of the second of the return, ms | Longest wait, ms | The owner lost slots |
|---|---|---|---|
| Before (three runs) | 146, 385, 651 | 158, 514, 709 | twice |
| The buffer is sized once (one run) | 39 | 94 | no |
| **And no member is left out of piled-up receipts** (one run; commit 11dcffc) | 120 | 131 | no |

The return does not tell the last two apart. In the other seconds without a fault, the first of them had three with a p99 of 18 to 39 ms
after the warm-up, and the second none above 8 ms. On a real disk the chosen build gave 93 and 126 ms.

## What still misses

| Miss | Evidence | Next idea |
|---|---|---|
| A member with an empty disk gets 2.6 million receipts in one message of 100 MB. The register waited 1.5 s, with 19,455 takeovers (3.5 s and 27,659 on tmpfs). | All nodes: clearing new pages 45%, `link.receive` 21%, `Transport.Send` 9%, `handleTakeover` 8%. | Send parts ahead in pages that the member holds aside, and then the head. That also lifts the limit of one frame. Since done: [catch-up](catch-up.md). |
| Small registers' p99 is two to four times as high beside 100 MB/s of rewrites. | Scheduler and wake-ups 29%, `memmove` 7%, the collector 2%, with the cores saturated. On tmpfs it goes from 4 to 11 ms, so the disk is only a part. | Measure with cores of their own. Then pass large parts to the links and the disk without copying, and carry less in commits that small writes wait for. |
| A lone edit costs 42 to 69 KB on disk in all, against 3.5 KB under load. | Five commits of at least 4 KiB, each of which earns as much carrying. Not profiled. | None below 20 KB without waiting for a batch. |
| `status --wait` passes 4 to 5 s after a restart, though the node is trusted in about 2 s. | Loading 1.3 to 2 s, then 2 s before slots are handed back. | Load slots in parallel; that matters more at 20 million registers (23 s). |
| `expiry` at 100,000/s has a p99 of 37 to 55 ms. | Scheduler and wake-ups 25%, warming caches 8%, `memmove` 3%; the generator lags 5 to 6 ms. No second stands out. | Measure with cores of their own. |

One run of the send-to-all build, stalled for a second, reported a wrong answer: a counter at version 2 with no add. The generator's
preload has no ids and is retried, so a first try can land after its retry. A test of just that gave the same message; such a preload
is now run again (commit 7187577). That run kept no history, so the cause is inferred.

## Reads of large values

A read of 256 KB ran at 0.2 to 0.5 times Valkey's rate. Its floor is the kernel's copy into the socket. The node made three more, and two of those into new memory, which the
collector then had to clear and free: from the table to the round's replies, from there to the request, and from there to the worker's output. A full socket made a fourth.

Now the register copies the value once, into a buffer of the pool. That passes from the round to the request, and the front writes from it, or keeps it as its backlog.
Replies of 2 to 32 KB are still copied, but into borrowed buffers too.

Three nodes of one core on a busy machine, 64 callers, in turn:

| Value | Before: reads a second | µs of CPU | p99, ms | After | µs | p99 |
|---|--:|--:|--:|--:|--:|--:|
| 4 KB | 121,900; 125,500 | 14, 14 | 1.3, 1.3 | 149,800; 159,000 | 11, 10 | 0.7, 0.7 |
| 16 KB | 96,800; 85,300 | 19, 23 | 4.5, 5.1 | 119,900; 116,000 | 15, 16 | 1.0, 1.1 |
| 64 KB | 39,200 | 62 | 9.5 | 55,500 | 39 | 2.6 |
| 256 KB | 8,800; 6,800 | 299, 395 | 27, 35 | 12,200; 12,100 | 157, 160 | 11, 11 |
| … forwarded, two in three | 4,800 | 553 | 40 | 7,000 | 397 | 18 |
| … with TLS | 4,100 | 645 | 47 | 5,200 | 386 | 27 |
| 1 MiB | 2,100 | 1,301 | 111 | 2,400 | 700 | 57 |

From 256 KB on, the generator's one core limits the rate. Before the buffers for small replies, 4 and 16 KB had gained nothing.

**Not built at first: no copy at all** ([it is now](#no-copy)). The one that is left takes a quarter of the CPU, mostly as misses that the kernel's copy would then have instead. To send from the table, a part would have to stay in
place through drops and compactions for as long as a slow client takes, and count toward that client's memory.

At full size the row had measured its own generator, whose one worker was full: 6,362 reads a second at 157 µs each, and Valkey 7,092 at 141. Both rows now have ten workers. Single runs then gave 4,171 before and
16,949 after, against Valkey's 38,852, but with 12, 28 and 12% of steal. **So the aim of matching Valkey is not shown.** There the one copy took 87 µs, and a node's driver makes all of them, where Valkey has a process on each core.

## No copy

On a quiet machine a read of 256 KB took 385 to 471 µs, against Valkey's 231 to 252. So the register now answers with an empty text and a *loan* of the value's cell, and the front writes from there.

| Question | Answer |
|---|---|
| What of a write or a compaction meanwhile? | The arena puts the cell's `Free` off until the loan has ended. Only cells of over 4 KiB look for loans. |
| And a slow client? | What its socket does not take is copied, as before. A reply that waits in line counts toward that client's memory, loan and all. |
| A connection that closes with reads in flight? | Its calls are left to the garbage collector, so a loan that becomes unreachable ends by itself. |
| Forwarded reads, crowds and values with splices? | They are copied once, as before. |

The CRLF cannot be put behind a lent text, so at first a reply took three writes. One `sendmsg` now offers the kernel all three pieces. Three nodes on five shared cores, in turn:

| | µs a read |
|---|---|
| One copy | 127, 128, 141 |
| A loan | 116, 119, 142 |
| … and one system call | 109, 102, 108 |

At full size the loan alone made 43,700, 49,600 and 46,400 reads a second, for 31,900, 36,800 and 39,900 before, and Valkey's 56,400, 62,700 and 62,600.
Two thirds of a node's time is now the kernel's send, of which the copy and the clearing of its pages are over half. `vmsplice` would spare those, but nothing says when a local receiver has read the pages, and TLS must copy anyway.

# Fifty milliseconds after a kill

## The problem

A takeover is five round trips and two syncs, about 5 ms. Yet with the rush's 2 million registers and thousands of clients
on each node, the longest wait after `kill -9` was 260 to 310 ms: the peers were finding out by silence.

## Three delays, one behind the other

| Delay | Measured alone | Fix |
|---|---|---|
| Linux frees a dead process's memory before it closes its files. | 900 MB: 109 to 134 ms in small pages, 8 ms in huge ones | The heap grows in huge pages. |
| It then closes them from the highest descriptor down, and links are opened first. | Of 8,000 sockets, the last opened closed after 6 ms and the first after 130 ms. | Each link holds a second descriptor at the top of the table. |
| All 3,277 slots of the dead node campaigned at once, in step, so each waited for the work of all. | 100 to 140 ms of CPU over the four survivors | Slots that a request awaits go at once; the rest take turns, 96 at a time. |

With the first two fixed, the longest wait in the full rush was 141 ms, and the p99 of that second 68 ms. With the third it
was 71 ms and 18 ms (one run each). [docs/performance.md](../docs/performance.md) has the current figures.

A node that lacks an owner for a request now asks the members for one at once. That question is what marks a slot as wanted.
Idle slots wait 150 ms for each rank, not 40, or the second in rank would duel with a first that is only taking turns.

## Options for huge pages

| Option | Result |
|---|---|
| Collapse what the heap has gained, once a second (9bc3a1e) | Copies every page, with the address space locked. 12% of a node's CPU while the heap grew. |
| **Advise a large untouched block at start, free it, and touch pages ahead of the heap** | No copy, and the slow first touch is off the core's thread. It relies on Go filling its heap from the lowest address. |
| An allocator of our own for records | Not built. Packs of receipts and buffers would stay in small pages. |

The block was at first an ordinary slice, on the guess that Go never clears fresh memory. It clears all of a block if any page
of it has been used before: after 64 MB of garbage, a block of 1 GB made 1,037 MB resident. No real start hit that with the block in
120 tries, though a few with `GOGC=10` came out 24 MB larger, which is the size of the collector's ballast.
Both now come from an allocation that does not clear (a41eec1).

## Not done

- Shorter heartbeats would not help a kill, and on a shared host 100 ms stalls are common enough to cause false failovers.
- The probe could be skipped after a reset, saving one round trip. But one node with a bad link would then raise its own
  promise and force the owner to prepare again.

## Rejoining

With 16 catch-ups at a time for each peer, a restarted node needed 1,468 steps of the benchmark's rig to be trusted again; with 64,
133. But 64 saturated the returning node, whose own clients then saw a p99 of 50 to 89 ms. The limit is 24, and slots are handed
back 16 at a time. That gave 27 to 40 ms.

[catch-up.md](catch-up.md) has the limits that replaced these, and loading on several cores. [heirs.md](heirs.md) has the slow seconds that were left.

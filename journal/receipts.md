# Receipts

The sizes here are those of format 2. [acknowledgements.md](acknowledgements.md) has what format 3 changed.

All times here are from `go test ./internal/register -bench 'Hot|Cold|Apply|Takeover'`, one run each, on four cores of an AMD
EPYC machine that was shared with other heavy work (load average 35 to 125). Repeats differed by up to half. Counts and sizes
do not depend on that.

## The problem

A receipt must be chosen with its change, so it belongs in the register's state. But at 20,000 writes a second and a window of
two minutes, a hot register gathers 2.4 million, and every accept, disk write and takeover must still cost only what changed.
Most registers are the opposite: idle, or holding one or two receipts, and there are 2 million of them.

## The layout

- The newest receipts are a **tail** in the head, up to 210 bytes. A cold register needs nothing else. The head of an idle
  five-digit counter is 16 bytes.
- A tail that overflows is sealed into immutable **packs** of at most 32, which are parts. An acceptor only adds and drops them.
- A receipt is 27 bytes and its reply: a 64-bit hash of the lane, the id's time, a 32-bit hash of the command, a stamp and a
  length. Replies have their own encoding, in which a well-known error or a small number is one byte.
- The hash is of the parsed operation, so case, option order and `EVAL` against `EVALSHA` do not make a retry look different.
- Each pack names the latest id time in all packs before it. A search goes from the newest pack back and stops there, so a
  fresh id usually touches none.
- Old packs go with the next write. A round of its own is spent only a quarter of a window later, and for a mere tail only
  when all of it can go.

## Finding a lane on a hot register

The load is 20,000 additions a second in rounds of ten, in steady state. A time includes the operation's share of opening,
sealing and the table's work.

| Option | 40,000 lanes | Single-use ids | |
|---|---|---|---|
| No index: scan back through the packs | 480 ns | not run | Measured after 3 s of load, not in steady state. With one client in a hundred 25 s fast: **110 µs** an operation. |
| Index, but packs go only by age | 650 ns, 2.4 million receipts, 132 MB | not run | Holds rate x window although lanes repeat. |
| Go map from lane to time and pack (commit 7f1e5eb) | 1,040 ns, 9 MB | 1,570 ns, 239 MB | |
| Go map from lane to pack | 1,000 ns, 11 MB | 1,480 ns, 204 MB | |
| **Own table of 12-byte slots, from lane to pack** | 820 to 980 ns, 117,000 receipts, 9 MB | 1,090 to 1,180 ns, 181 MB | With the fast clients: 800 ns. |

The index counts each pack's live receipts, and a pack goes when it has none. With lanes picked at random that leaves about
three receipts a lane, since a pack waits for its slowest lane. Only the owner has the index, and only from 8 KiB of packs up.

`Apply` alone, on an open register with no packs, takes 100 to 130 ns. Open, apply and seal of a cold register with three
receipts take 260 to 390 ns and allocate nothing.

## Wrong guesses

- **That a lazy index makes a takeover free.** It does for a fresh id (0.4 µs) and nearly for one a second old (1.4 to 3 ms, once). But
  one id 100 s old made the new owner index 2 million receipts in one call: 0.96 to 1.0 s, long enough to lose its slots, after
  which the next owner would meet the same retry. Now a round indexes at most 131,072 receipts (18 ms) and answers `TRYAGAIN`
  beyond that. A register with 40,000 lanes holds fewer, so only single-use ids can meet this.
- **That the Go map was the hot path's cost.** Replacing it saved a quarter of the memory for single-use ids but little time
  with lanes. The profile shows the time spread over the table's probe, the pack's counter, the tree of parts and scans of the
  tail. Under this load an operation costs eight times the 100 ns aimed for, which at 20,000 a second is 2% of a core.
- **That a count of receipts says when to index.** One lane that repeats `ONCE ... GETSET` on a large value would have kept 256
  old values. The threshold is in bytes.

## Go's map, tried again

A review proposed to delete the lane table and the index of fresh receipts for Go's map. `BenchmarkHot`, in ns an operation, on a machine whose speed wandered:

| | Own tables | Map for the lane table | Map for the fresh receipts |
|---|---|---|---|
| 40,000 lanes | 452, 482, 497 | 544, 547, 737 | 370, 472, 881 |
| Single-use ids | 774, 870, 1,257 | 822, 973, 1,268 | 679, 919, 1,735 |
| Lanes flat out, side by side | 229, 232, 268 | 256, 261, 289 | 247, 270, 517 |
| The same, in turn on one core | 183, 185, 221, 274 | 196, 202, 213, 221 | 204, 205, 218, 220 |

By the best runs the map costs 6 to 20% for the lane table, and 8 to 11% for the fresh receipts where their index is used, which is flat out. Both stay. The lane table's size is also known, which
the memory's count now needs.

# Collection that keeps up

## The problem

Three nodes of 512 MiB took 180,000 new keys a second with `PX 1000`, as from a rate limiter. After 25 s, 55% of writes got `OOM`, with the cores 70% busy. A tester (a model) found it.
The owner looked at 1,024 records in a tick, whatever the load. A key took two looks and two changes, 2 s apart, so a node freed 21,000 to 32,000 a second.

The rule that we wanted: **collection matches any rate that the node accepts, and makes no step much longer than the writes' own.**

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| More work in a tick | Any fixed amount has a rate that beats it, and a large one makes long steps when many keys end together. |
| A queue of due times at the owner | Looks would cost nothing. But nearly every write with an id is due in 150 s, which is 360 MB at 300,000 a second, and a new owner would have to build it. |
| A due time for each bucket | With keys spread by hash, every bucket is always due. |
| Pace by the net growth of memory | In a steady state that is zero, so the hand would stop until memory had crept up again. |
| **Each write pays by what it adds to its slot** | No state for each key, and nothing to hand over. Its price is looks at keys that last. |

## The rule

A write pays one look for every 4 bytes that it adds, and a change costs 4 more. So a small key pays 12, its removal takes 5, and the other 7 move the hand past keys that last. Garbage settles at an eighth of the data.
A rewrite adds nothing, and pays nothing. Credit lapses when nothing is due, so it cannot be saved up for a burst, and it is spent in the step that earned it.

- **The hand is spread evenly over its 2 s.** Otherwise it would collect 2 s of garbage at over twice the rate of the writes, and then rest.
- **A key goes in one change.** It used to be stored as absent, and removed at the next look, once the header covered it. Now its key waits a round trip for that header.
- **Pressure** is memory in use over memory free. It shortens the lap, which matters for large values, and from 4 on it raises the payment.
- **Acknowledged receipts of absent keys** went only once writes were being refused, so a rate limiter with our clients' ids always met `OOM`. They now go as soon as receipts take more than is free.
  Other ids' receipts are promised for the retry window, and are no garbage until then.

It deleted the rest of 2 s after each write and each look, the half second between passes, and `TidyRecords` as a bound. That is now only what ticks pay when there are no writes.

## What each change gained

Three nodes of one core on a busy host, 150,000 new keys a second with `PX 1000`; single runs.

| | Result |
|---|---|
| ed15fc2, 256 MiB | `OOM` |
| Payments, the even hand and the single change (d13625f6) | No refusal; 330,000 records, 30% full |
| The same with `ack~` ids, at 100,000 a second | No refusal; 84% full |
| Beside 4 million keys that last, 84% full before the load | Only 110,000 a second were served, and 0.2% got `TRYAGAIN` |
| Pressure raises payments only from 4 on | 150,000 a second, at 92% full; p99 63 to 370 ms |
| Tombstones are listed | The same rate; p99 46 to 63 ms. Sweeps fell from 18% of the profile to under 5%. |

**Wrong guess: that hurrying is harmless.** The first version multiplied payments by the pressure from half full on. At 89% each write paid for 96 looks, which left nearly all the free memory unused, and cost more than the writes.

**Wrong guess: that looks are the owner's cost alone.** A sweep fetched every record of a bucket to find its tombstones, on every member. Each slot now lists their positions, and the index takes a link out in place.
That also lets a large slot be swept every 2,048 removals, and not in one long step.

Beside those 4 million keys the hand still takes a quarter of a node's time, most of it in misses for records that last. A list of the positions that have a timer would end that, at 4 bytes for each.

## What it cost the rush

Nothing that showed. The engine's rig runs the rush on five nodes, with a retry window of 10 s, so receipts are being collected throughout. The two builds ran side by side, three times, on a busy host.

| | ns for a request | Bytes on disks | Bytes between nodes |
|---|---|--:|--:|
| Before | 5,180, 5,611, 4,757 | 281 | 148 |
| With the payments, and [copies under a lower ballot](bugs/refill-takes-more-memory.md) | 4,463, 4,692, 4,039 | 266 | 136 |

Some of that gain may be collection that is spread over a lap, and so falls after the timed part. The later changes, and the waits of a real rush, were not timed.

## Tests

`TestCollectionKeepsUpWithTheWrites` has nine loads: expiries and deletes, with each form of id, in one slot, with large values and beside keys that last. `TestGarbageStaysAPartOfTheDataThoughThereIsRoom` has no limit.
`TestCollectionKeepsUpThroughAFailover` is the simulator's, and catches the planted mistake of writes that do not pay.

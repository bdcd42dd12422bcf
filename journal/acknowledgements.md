# Acknowledged receipts

[receipts.md](receipts.md) has the tail, the packs and their index. This entry is about why receipts no longer grow with the rate.

Times come from `go test ./internal/server/register -bench 'Hot|Spread|Cold|Due'` on one core of a shared AMD EPYC virtual machine.
The same binary ran at two speeds, a factor of two apart, so each time is the best of 3 to 20 short runs. Sizes and counts do not
depend on that.

## The problem

A receipt lasted for the retry window unless its lane wrote the same key again, which on spread keys it never does. So memory was
rate x window x 33 bytes, and 1 GiB was full at 270,000 writes a second. Each change also sent up to six old receipts again.

## Two candidates

**A table of lanes** (commit 6a63729) keeps one receipt of 40 bytes for each lane in each unit of ballots. It must be chosen together
with the registers, so the unit decides its size. With 40,000 lanes, past the window, one run each, without prefetching:

| Units on a node | MB at 300,000 writes/s | MB at 3 million/s | ns a write |
|---|--:|--:|--:|
| 20 groups of slots | 55 | 55 | 155 |
| 64 groups | 177 | 177 | 200 to 250 |
| 16,384 slots (256 built, and scaled up) | 2,457 | 19,389 | 410 to 470 |

With slots as the unit a lane almost never returns to a slot within the window, so it is the old growth again. It would also need a
second kind of state in every accept, commit, digest, takeover and catch-up, a rule for long replies, and a horizon for lanes that
vanish. It was never put under the protocol, since the unit stayed the slot. With a few dozen groups it would be the smaller scheme,
and would need no clocks.

**Acknowledged receipts** stay in the register's state, so the protocol did not change at all. A lane's next id on any key is the
acknowledgement, which costs no byte and no message. That is a narrower promise than `lane:micros` made, hence the form `lane@micros`.

| Each register gets 1.5 writes a second | Head, bytes | Change, bytes | Held, bytes a register |
|---|--:|--:|--:|
| `lane:micros`, 16,000 lanes | 67 | 133 | 5,870 |
| `lane@micros` | 46 | 64 | 71 |
| The same, leaving out a reply that repeats the head | 39 | 57 | 64 |

On five real nodes, 300,000 adds a second over 200,000 registers for 25 s (steal 0.2 to 0.5%; one run each, on the engine before its split):

| Ids | A node's RSS, first and last, MB | Disk bytes a write | Peer bytes | p99, ms |
|---|--:|--:|--:|--:|
| `lane@micros` | 104, 109 | 709 | 317 | 24 |
| `lane:micros` | 103, 523 | 1,503 | 572 | 1,098 |
| UUIDv7 | 107, 531 | 1,448 | 570 | 2,392 |

The last two could barely hold that rate. On the split engine (1a8bad2), adds over 2 million registers took 505 disk bytes with
`lane@micros` and 859 with UUIDv7. In 70 s of a rush with 2 million registers and 40,000 lanes, which got 243,000 of 300,000 operations a second,
a node went from 305 MB to at most 390 and ended at 360 to 371.

## The grace

The fence also refuses ids that were merely overtaken, so a receipt waits before it goes. At 1.5 writes a second, each second of
grace adds 1.5 receipts to every change. That is why it is 100 ms in the tail. Packs are sent once, and get 300 ms.

- **It runs on two clocks.** By the wall clock alone, an owner an hour ahead would drop at once. Refused clients would then jump past the
  fence, lift it with their own receipts, and drive each other an hour ahead. By the receipt's age alone, a client 25 s ahead would lift
  the fence over everyone. With both, it takes two wrong clocks. The age counts served time, so a failover does not use up the grace.
- **A client moves its clock only to the fence plus the least grace**, which the owner's clock has reached. Any more is a lead for
  that one operation, doubled at each refusal, so that a client far away still gets through.
- **The newest receipt is never dropped for an acknowledgement.** Otherwise a deleted register would take a recent fence to the
  slot's horizon, and other keys' ids would expire within their window.
- Not built: no grace, with the owner's table proving an id new and the fence used only after a takeover. It would spare slow clients
  their second trip, but each head would need two fences and the tenure that raised them.

## A hot register

4,000 lanes at 2 million adds a second, in rounds of 1,000. A time includes the table's work and about 15 ns for making the operation.

| | ns an operation | Receipts held |
|---|--:|--:|
| `lane:micros`, through the index of packs | 211 | 16,800 |
| `lane@micros` with no index: an id that is later than the owner's table has seen needs no search | 104 | 704,000 |
| The same, and a pack goes at once if its lanes all have a later receipt here | 114 | 26,000 |

The second row looked like the end, until a real cluster showed what 300 ms of receipts cost the other members: 576 disk bytes
a write against 273 with `lane:micros`. The third row brought that to 438 against 297. Those runs lost 5 to 19% of their CPUs to the host,
and all stopped at 410,000 to 520,000 adds a second, at about 3 µs of the owner's CPU each.

Only a receipt in a pack counts as "later here". A change of the head alone can be lost without clearing the owner's cache.

With 40,000 lanes at 20,000 a second, a register holds 190,000 receipts, where the index keeps 118,000, at 250 ns against 314.

## One id in two spellings

At first the two forms hashed to different lanes. Then `WithID(e.ID)`, which the client's manual offers to *finish* a write whose
outcome is unknown, met the fence on any busy key and could only say "not applied". Now `a:5` is the same id as `a@5`, and the fence
refuses only the latter. That is safe because the lane has ended, so its receipt is never acknowledged.

## The tail, for single-use ids

Their receipts must stay, so the only choice is how many share a pack. Each register gets a write every 2 s. Memory is the table's own count.

| Receipts in the tail, at most | Change, bytes | Memory, bytes a register |
|---|--:|--:|
| 0: each is a part, and travels once | 110 | 6,060 |
| 1 | 113 | 3,160 |
| **3** | 133 | 2,600 |
| 7 | 181 | 2,260 |

Travelling once saves little, because a part's id, header and hash outweigh the receipt, and it takes 2.3 times the memory. A tail of
three also holds nearly all acknowledged receipts until they go. A ring for the whole node would be cheaper, but would be a log.

## Sharing the memory

One client's 16,800 replies of 64 KiB used to fill the limit and stop everyone's ids. A fixed cap for each register would either stop a
hot register with UUIDs or let a few keys fill the node. So the cap is what is still free, as in a switch's shared buffer: one key
stops at half, and many keys stop together. The last quarter is kept for registers that hold under 1 KiB. A reply's size is known only
after the run, so near the cap the write is checkpointed and undone.

## Misses and wrong guesses

- **Open, apply and seal of a cold register** were meant to take 150 ns. They took 172 before, and 212 with the first version, which
  walked the tail six times. Decoding it once and finding lanes by a tag gave 177. Leaving out the reply added about 13%, for 7 of 64 bytes
  on five disks. What remains is a flat profile.
- Keeping a counter's number through a round took `Apply` from 104 to 89 ns.
- Seven comparisons without a branch, to find a lane in its bucket, were 13% of a hot operation. One comparison of seven tags is 7%.
- `Due` takes 6 ns for a register with no receipts or expiry, from the head's first byte, and 40 to 70 ns otherwise.

## Checks

The simulator gives three lanes in four this form, and finishes some writes under the other spelling. It finds three planted mistakes
within a few hundred seeds: no fence, an id that acknowledges itself, and a new owner that takes inherited ids for new. The package's own
model loses replies, repeats requests, shrinks the table of lanes and sets clocks wrong. Of nine guards that were removed in turn the
package's tests caught eight; the ninth, on lost changes of the head, then got a test of its own.

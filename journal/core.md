# Splitting the core

## The problem

At cc079a9 the core was one package of 7,377 lines around one object of 211 fields. About a quarter of it was Paxos, and 39 of its 44
files called each other in a circle. An acceptor that saw a higher ballot called into the owner's code, which sealed registers, proposed,
woke watches and edited routes before it returned. We knew that this was more than untidy when a model-written review deleted five safety guards, one
at a time, and no test failed ([guards.md](guards.md)).

## Options

1. **Move files into folders and keep the calls.** Go forbids import cycles, so each would have become a callback. The same circle, harder to see.
2. **A state machine for each slot, with interfaces for links, disk and timers.** It reads well, but each accept would cost several
   indirect calls, and a callee could still re-enter.
3. **One pure package that fills a reused `Output`** with records, mail for now, mail for after the sync, and events. Others react to the
   events after it has returned.

Only the third was built (ad0b4fa). The first two fail on the goal itself, so there was nothing to measure.

It was written afresh beside the old core, with the same exported API. So the simulator, its planted mistakes and the end-to-end tests
ran unchanged against it, and were the judge. Rules that changed in the meantime (witnesses, the memory budget) were made on the old core
first, where the simulator could show the fault, and then carried over.

## What came of it

- `paxos` imports no time, links or commands, and a test lists what it may import. "Timers affect only speed" is now checked, with one exception: the end of the grace weakens a takeover's quorum.
- Quorums are arithmetic on member indexes. This entry first claimed that they no longer read a link's state, which was false: `Member.Trusts` reads
  the incarnation in `quorum.Peer`, which the links write. Consensus never writes it, and `docs/safety.md` lists what it assumes of it.
- Each message is a struct. That made it possible to fuzz one stray message at any point of a slot's life, which found three faults.
- A takeover says why it happened, since the reason is an event and not a side effect.

## Wrong guesses

- **"The server will be smaller."** It is not. Consensus alone is about 3,200 lines, or 4,500 with its messages, quorums and the comparing
  of copies, against the 1,850 + 725 that the review counted as Paxos and state transfer. Typed messages, assertions and comments that say
  why each rule holds account for much of that. The engine around it has another 7,000, which includes new work: witnesses, dating,
  lent ids, the memory budget and data centres.
- **"Most of the cost is in the structure."** The split, the flat table, batch answers and short receipts together halved a spread write.
  The aim was a tenth. See [rounds.md](rounds.md).

## Faults that the rewrite made, and the simulator found

| Fault | Cause |
|---|---|
| A slot stayed without an owner | Its owner went from suspect to lost during a campaign, and was never cleared |
| A node could not load its own file ("lacks parts") | A new slot joined the carry's turns out of order, so a needed commit was freed. An assertion now guards the order |
| Requests went nowhere | A suspect peer was chosen as the relay to itself |
| A member stayed untrusted for ever (1 seed in 100,000) | Its stored grant outranked the naming in the header, and no one named it again (c9c61d4) |

Reading found more than the seeds did: see [guards.md](guards.md).

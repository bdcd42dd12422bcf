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
  the incarnation in `quorum.Peer`, which the links wrote. Since 183da00 only consensus does; see [below](#the-second-review).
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

## The second review

A model-written review of 8df9e75 found that the old central object had survived as `link.Set`, with 105 methods, and that the router and the executor were one object.

| Problem | Options | Chosen |
|---|---|---|
| Seven parts held all of `link.Set` | Interfaces that each caller declares would cost a dynamic call for each message, and leave the state shared. Types in one package can still reach into each other. | Six packages, each with its own list of peers, and each using only earlier ones (11116f1). The disk now gets only the outbox. The traces of 300 seeds stayed the same to the byte. |
| A refusal here entered the router again, in the middle of sending | A queue of replies would copy each. | A queue of tries, which are pointers (3e6afdf). This node is now like any peer. The router's share of the hot benchmark's profile was 2.8%, and is 2.2%. |
| Links wrote the incarnation by which quorums are counted, and had to report the last link's end in time | A copy in each slot would be 16,384 to update. | `Node.PeerConnected` sets it, and voids the last one's answers itself (183da00). |
| `forward`, `elect`, `persist` and `dating` had no tests of their own | | `engine/parttest` plays one node's peers. |

In a rush of 200,000 a second on five nodes of two cores, the builds before and after these changes could not be told apart on a shared host. An operation cost 30.8 to 38.3 µs before, with a median of 35.5, and 33.4 to
38.3 after, with a median of 36.7 (eight runs each, in turn; steal was under 0.4% in all but one). Profiles say more: the links went from 3.0 to 4.1% of the server's own code, which is 0.1% of all samples.

| Word | Now only | The others |
|---|---|---|
| session | A client's connection | A link's *generation* |
| stamp | That of `REG.STAMP` | A state's *first ballot*; the file's *run record* |
| horizon | That of receipts | The file's *watermark* |
| draft | A register that is being copied | The map's *editor* |
| tenure | A node's time as a slot's owner | Three types are named for what they hold |
| shard, yield | An engine, and passing a slot to another | A table's *segment*; a candidate *gives way* |

### What was left, and why

| The review asked for | Why not |
|---|---|
| Go's `math`, and Go's map for lanes | Measured, and kept in part or whole: [interpreter.md](interpreter.md#our-own-libm-698e44f), [receipts.md](receipts.md#gos-map-tried-again). |
| No merging of tables at a start | A node with one engine loads on all cores by it: [shards.md](shards.md). |
| No dating of held input, and one point of admission | Five tests fail without the dates. The front and the router now share one deadline. The other limits each guard another queue, and each has a test. |
| One rate meter | They measure a key by sampling, a slot, a node's busy time and the cluster's rate, on two different clocks. All that they share is one division. |
| One failure detector | The engine has one, and the cluster's agent asks it. The transport's 2 s end a connection, and the watchdog is for a majority that is heard but stores nothing. |
| One signal for "no majority" | One is sent. A node that holds the slot also goes by its own campaigns and links, and a test fails without either. |
| One scheduler for background work | The paces bound different things: a peer's window, a step's time, a receiver's rate. It was not built, so its gain is unknown. |
| One machine for retries in `bench` and the client | Not built. Routing, patience and detours are shared, and the clients pass [one suite](client-specification.md). |
| One spelling of `TRYAGAIN`; no frozen text | Users would see the first, and the previous release's clients need the second. |
| `win` to send its own sweeps; state and syncs in traces; an assertion on the order of calls | Not done. `repair` still starts the sweeps, since it times them. |
| *Turn* in one meaning | It has its plain sense of a place in a rotation, and is otherwise only one pass of a worker. |

Sparing members, pacing and the keeper stay, each with [tests](mechanisms.md#the-table). `deadcode` finds nothing, a search for copied lines finds one pair in two client packages, and no function has more than 60 lines.

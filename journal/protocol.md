# The protocol as built

Later changes: [rounds.md](rounds.md) for the answers to accepts, [former-members.md](former-members.md) and [reboots.md](reboots.md) for trust, and [core.md](core.md) for the packages.

[docs/protocol.md](timers-8df9e75.md) describes the result. The starting design was CASPaxos for each register with a
promise, floor and digest for each slot. This page has the places where we had to choose, or departed from it. The options
here were weighed by argument unless a figure is given; [the simulator](simulator.md) checks the outcome.

## A state is a head and immutable parts

A hot register has 40,000 receipts or millions, and a value may be 1 MiB. An accept, a disk write, a catch-up and a takeover
must each cost what changed.

| Option | Verdict |
|---|---|
| A difference from a named stamp | Works in steady state. A former owner, however, holds a state that is on no one else's line of history, and undoing its receipts needs the ones that they displaced. It would fall back to sending everything: 50 MB for a register with single-use ids. |
| Each receipt a register of its own | A takeover picks the highest ballot for each register, so it could pair a value with another history's receipts. |
| Hashes of chunks of receipts | Sound, but every acceptor must index every receipt: a million insertions a second on each of five nodes, for one hot register. |
| **An opaque head, and a set of immutable parts with unique ids** | Chosen. Two holders compare part ids, whatever their histories. An acceptor does constant work for a round of 500 operations, and large values use the same mechanism. |

No base stamp travels. A difference applies to any holder whom it brings to the stated hash of all parts.

## Cumulative answers

An answer for each register would make the owner track a quorum for each. Instead a member reports the seq through which it
has missed nothing since its last sweep, and the owner keeps one number for each member. The price is that one lost accept
stops a member from counting in that slot until it is swept again. On TCP that happens only when a link breaks.

It also made one rule of moves automatic: if the joint header is chosen, most new members hold the whole slot.

## Catch-up without pinning

The starting design pins a slot at one ballot and holds back later accepts until the sweep. That needs either old states or a queue
that grows with the catch-up. We keep accepts flowing on the same ordered link. A difference that does not apply is skipped
and the repair covers it; a register that has been repaired stays current. The closing sweep is pinned by its place in the
stream, at no cost in memory.

## Reads wait for the slot's writes

The starting design answers a read from the last chosen state, with a special case for a connection's own writes. That needs a copy of
the chosen state for each overlapping round, dropped parts included. We run a read on the latest state, in the one queue,
and release it with that queue. Order within a connection then needs no special case, and a batch that writes needs no
confirm. A read still writes nothing. The cost is real: a read of a slot that is being written waits for an fsync that is
already under way, so with a slow disk hot reads are as slow as hot writes.

## A flaw: trust by incarnation alone

"Trust counts under the incarnation that the header names" is not enough when a disk's copy and its original take turns.
Let B1 be cut off while its copy B2 is named and trusted. B1 returns, still believing itself trusted, and an owner proposes a
header that names B1 again. Counted by that header, {A, C, B1} is a majority; counted by the one before, so is {D, E, B2}.
They do not meet. A grant therefore quotes the ballot of the header that named the member, and an answer counts only if it
quotes the present one. B1's old grant is then worth nothing.

## A gap: resending a pipelined read

"Resend reads and writes with ids, in order" conflicts with "no read sees a write that its connection sent after it". If
the write was chosen and both replies were lost, the read's answer is gone for good. Holding each write back until earlier
reads return would cost a round trip for every pair. So such a read gets `TRYAGAIN`, only when the later write really ran.

Our first version looked only at the next write on the connection, on the guess that an owner runs a prefix of what it is
sent. The simulator showed that it can refuse one and run the next. The forwarder now names all of them (3ddc4b7).

## The clock for receipts

Receipts age only while their slot is served. A clock for the slot, carried in accepts, looked simplest, but an owner that
was idle for a day and left one unchosen write can make its successor's successor jump a day ahead and drop fresh receipts.
Each acceptor instead measures served time since it stored a state, and the owner adds that to a clock inside the register.
Nothing crosses the network, and an error can only keep receipts longer.

## Wrong guesses

- We expected an owner that is heard to answer. One that can send but not receive resigns, yet its heartbeats kept requests
  waiting for it until their deadline. They are now recalled 40 ms after its successor serves.
- A probation of up to a minute for a flapping node made a plain rolling restart take 34 s to settle. It is now at most 16 s,
  and does not grow for a node that gave notice.
- An owner with a full disk refused growth for its slots although four members had room. It now hands them over.

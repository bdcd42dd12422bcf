# The engine's timers and thresholds at 8df9e75

The manual of that release described every wait and threshold around consensus, in about 5,000 words. They changed with each piece of tuning, and no user
acts on them, so the manual now gives only the mechanisms, and each constant is explained where it is defined. This is the last description of them in one place.

## Protocol

This page says how a request, a catch-up and a failover go, what they cost, and how long each wait is. Safety has the terms, the
rules and why they hold. Those are in `internal/server/paxos`; the timers and queues are in `internal/server/engine`.

### Write

1. The node that has the client forwards the operation to the owner, with the epoch that it expects and the time that it will wait.
2. The owner runs all operations that have arrived in a batch on its latest state. A register that took 500 of them yields
   one new state.
3. It sends each member an accept: the head (version, small value, expiry, recent receipts), and the parts that were added and dropped (packs of receipts, a large value and its edits).
4. A member stores all the accepts of a frame, of any slots, in one commit, and answers them with one message.
5. Once the batch's states are chosen, the replies leave.

That is one round trip and one fsync. No write needs a prepare, and the next batch does not wait for this one.

A state of 16 KiB or more goes only to a bare majority, if possible one without a jammed link or a disk that has lately taken 40 ms. The others are caught up half a second later, skipping the
versions in between, or at once if that majority takes over 20 ms. Growth by that much goes to all, and so do new receipts of a register that holds 4 MiB of them.

### Read

A read runs on the owner's latest state, in the same queue as writes, and takes one round trip. If the batch goes on to write to the slot, that accept
vouches for it. Otherwise the owner sends one confirm for all of the batch's reads in the slot, which members answer from memory.

A read causes no disk write and relies on no clock. It does wait for writes to its slot that are already on their way to disk.

### Sweep and catch-up

A member is caught up after a takeover, and whenever it has missed an accept. The owner sends a sweep, and if the digests match, that is all.

If they differ, the two narrow it down: digests of ranges of at most 512 keys, then a listing of keys and stamps,
then the ids of one register's parts. Only what differs is sent. New accepts keep flowing to the member, in order with the
repairs, so the closing sweep finds the slot exactly as the owner held it when it sent that sweep, however busy it is.

An owner that is serving first tries a short cut. The member names the last ballot through which it had missed nothing, and
the owner sends the later states unasked. If the sweep still fails, they use the listing.

An owner catches one peer up in at most 128 slots at a time, and starts no further page while 128 KiB are on their way to it.
A member asks for more only as fast as its disk takes it. A takeover's catch-ups, and those of members left out of a large write that then waits, do not take turns.
A member whose disk has stalled for a second is sent no accepts, and is caught up when the disk is back.

### Large registers

A catch-up, a move and a takeover all copy a register in pages. A request lists at most 2,048 ids of parts, from the oldest and
the newest inward. An answer has the head, the ids to drop and about 256 KiB of parts. The asker stops as soon as its parts have
the head's hash, so the cost is what changed and, at two bytes a part, how far from either end that lies.

If one page is not enough, the asker forks the register's parts into a *draft*. Later pages go to the draft, and so do the
differences in the accepts that arrive meanwhile. The first of them that brings the draft to its hash is accepted as usual, with
the draft's parts, in one record on disk. Until then the member holds, lists and vouches for its old state only.

A slot has one draft at a time. It outlasts a broken link or a change of owner, but not a restart.

### Takeover

A member campaigns when the owner's link breaks, when it suspects the owner, or when the owner resigns. Members wait
20 ms for each place in a ranking that differs from slot to slot: those that are fit and have not restarted, those that are not far, the cluster map's first two choices, and then a hash.
Slots that no request awaits come second: they wait 150 ms for each place, and a node takes 96 at a time. While vacancies are being filled, a member
leaves such slots to those with a better claim, for up to 2 s each.
Each place also costs two round trips to the nearest majority, and each 5 ms of that trip lets 96 more campaigns run.

| Step | What happens | Round trips |
|---|---|---|
| pre-vote | Members say whether they still hear an owner, so that one badly connected node cannot unseat it. Nothing changes. A named successor skips this. | 1 |
| prepare | They promise a new epoch. | 1, with an fsync |
| survey | They confirm the promise, and say where their digests differ. | 1 |
| merge | Only where they differ, they list their records, and the candidate fetches the split registers. | none, or 1 to 2 for each page |
| sweep | They accept the result, and the owner serves. | 1, with an fsync |

So a crash in mid-accept costs one repair for each split register, however many reads follow. A candidate that still lacks a
register after eight pages resigns, once, in favour of the member that has it. A slot whose only majority includes a member that
lacks a large register waits for that copy.

An owner steps down when no trusted majority is in reach, or after a second without progress. It hands its slots over when
it shuts down, when its disk is full or has stalled for a second, and when the cluster map prefers another member that has been heard
for a while (2 s, doubling up to 16 s for a node that keeps dropping out), unless that member's disk is slow and its own is not. If it meets the promise of a campaign that
failed, it prepares again.

### Forwarding

Each node keeps one queue for each slot, and sends to a new owner only when the old one has answered everything or is gone. A suspect
counts as gone only once it has a successor, so a lost packet costs no error. Requests that may have run are then sorted out:

| Request | After a failover |
|---|---|
| Write with an id | Sent again; its receipt makes that harmless. |
| Write without an id | Sent again, under an id that the forwarder has lent it. In the few cases listed there it gets `UNKNOWN`. |
| Read | Sent again. If its connection pipelined a later write to the same key, and that write may have run, the read gets `TRYAGAIN` rather than see it. |

The same holds for a write with an id that has not run while a later one of its connection and key may have: it fails rather
than run out of order. Once any try of a write may have run, the only error that it can get is `UNKNOWN`. That includes
one whose id turns out to have expired.

A request waits for an owner for up to 800 ms. It is refused at once if the slot has been without a majority for half a second: most members
are out of reach, or those in reach are not trusted. A node that does not hold the slot takes the members' word for that.

### Overload

An owner that took long over one batch would fall silent and be replaced, and so would each successor. So a batch gets about 2 ms for
new operations, 2 ms more for cheap ones, and 2 ms for those that had to wait. That time is estimated: from a script's steps, and otherwise from bytes.

What does not fit waits in a queue for its register, and the queues take turns. An operation is refused after 400 ms there, or if
the queues hold their share of memory (at most 128 MiB), of which operations of 16 KiB or more may take half.

Scripts, transactions, scans and whatever touches 8 KiB are *costly*. They also wait while 4 MiB await a majority, or while a link that they need
is *jammed*, with 256 KiB that the kernel has not taken. A forwarder likewise holds back requests of 16 KiB or more, and their slot's later ones.

### Trust

A disk may be an old copy, and nothing on it says so. A node that starts without proof to the contrary therefore draws a
new incarnation, and its answers count toward no majority. The proof is a marker in tmpfs, which survives a crash of the
process but not of the machine; see storage.

An owner makes a member trusted in two steps. First a header that names the new incarnation is chosen without that
member's help, which shows that the owner was still current after the restart. Then a sweep carries a grant, which quotes
that header's ballot. An answer counts only if it quotes the grant that the present header expects. A copied disk and its
original can thus never both count, even if they take turns.

#### Takeovers without a trusted majority

A takeover counts only *witnesses*: members that hold the slot and have once had a grant in it. A node whose disk is
shown to be old erases its grants as it starts. A lost or empty member never counts: the header
that names it may be out of date, and that member may have been the one that knew of the next.

Of 2f+1 members, let t witnesses be trusted and r have restarted. If up to m of the r are old copies, the rest still meet every
majority when **t + r - min(r, m) >= f + 1**. In a move this must hold for both sets.

| m | When | With five members |
|---|---|---|
| f | At once. This is also how a cluster starts. | three trusted, or all five |
| 1 | 5 s after enough members are back | any four |
| 0 | With a permit, or after the 5 s if the cluster resumes automatically | any three |

With m = 1 or 0 the candidate waits for every member that it hears, and merges from all of them. It also leaps the epoch by 1 to 4,096
at random, so that a forgotten promise seldom makes one epoch serve twice. Any takeover without a trusted majority writes a
header that names the restarted members, and trusts them at once.

#### Permits

Members cannot tell that their header is the newest, so a permit is worked out from what **every** node holds
(`internal/server/cluster/rescue`). It goes by the header with the highest ballot, and names the incarnations that must take part.

| Asked for by | The newest header has | The permit |
|---|---|---|
| A member, by itself | a majority of witnesses, and the rest empty or declared lost; at most f nodes of the cluster are silent | m = 0 |
| `regrid resume` | a majority of witnesses | m = 0 |
| `regrid resume` | a majority of whole copies that are no witnesses; no node is silent | salvage |
| `regrid recover` | no majority of witnesses; no node is silent | salvage, or an empty slot if nobody has a copy |

The operator's commands ask twice, and leave a slot alone if any node's account of it has changed, or a member has restarted.

In a *salvage* one node, that with the newest header, merges every copy that is left, and their holders become the members.
Each stops being a witness as it promises, so no earlier header can find a quorum. The epoch leaps by 65,536 or more.

### Moves

| Header | Majorities needed | Next step, once it is chosen |
|---|---|---|
| Old members, and newcomers without a vote | old | Catch the newcomers up and trust them. |
| Old and new members | old and new | Answers are cumulative, so most new members now hold the whole slot. |
| New members | new | Tell the others to drop the slot. |

The cluster map only says where slots should go; no read, write or failover waits for it. A former member keeps the last header, to point late
candidates to the new members. One that has missed its drop asks its supposed owner every few seconds.

### Removal

A deleted register stays as an empty state until its receipts have aged out. An owner looks through a slot at most every 2 s. One look raises
the header over the empty registers, and the next proposes their tombstones and sweeps them away. A member that is away is not waited for.

### Time

A state holds the time that its lease or expiry had left when it was proposed, and each member keeps a lower bound on the state's
age. A new owner can therefore only overestimate what is left. Time says how that bound stays close. Receipts age only while the member
hears an owner, so an outage does not use up the retry window. Expiry is a change like any other, chosen before it is seen.

## Links

Two nodes talk over one ordered link. Each step of a node sends a peer at most one frame, which holds the messages of all slots.
The rules here affect only speed. The code is `internal/server/engine/link`.

### Silence

Nodes that share a slot are *neighbours*. They keep a direct link, and send a heartbeat after 40 to 50 ms without a frame. For 200 ms after any message to a
neighbour a node is *brisk*: it sends a frame every 10 ms, and says so. Other links open on demand, and carry heartbeats only while an answer is overdue.

A silent peer is judged in two steps.

| Step | After | What follows |
|---|---|---|
| *Suspect*, if it was brisk | 30 ms, or twice its longest recent pause, up to 200 ms | Its slots are taken over if a majority suspects it, and new requests wait. It is still sent everything, and its next frame clears it. |
| *Suspect*, if it is no neighbour and requests await it | 80 ms and a round trip | Its slots' members are asked for a successor. |
| *Suspect*, otherwise | 200 ms | As for a brisk one. |
| *Lost* | 450 ms; 200 ms if it is no neighbour or is reached through a tunnel; at once if its link breaks | Its answers are forgotten, and it is caught up in every slot when it returns. |

Four times the link's queue is added to these, so a crowded network does not look like a failure. A steady delay adds nothing between neighbours. A pause counts half after 5 s.
A node's own pauses do not count against its peers.

A node goes on sending heartbeats to a neighbour that it has lost, and says in them that it hears nothing. Such frames count as
silence, so both ends lose a link that works only one way.

A node is *adrift* if it has needed peers, or been needed, for half a second in which neither it nor any that it hears has owned a slot. Its frames say so. A new placement starts the count again.
A node without a copy of a slot refuses at once if it is adrift and hears no member that is not, or if the members that it hears are all adrift.

### Congestion

Frames carry time stamps, which give each link's round trip. Its *base* is the round trip without a queue. A node leaves a gap
between its frames on a link, and so makes them larger, when one of these holds:

| Sign | Gap |
|---|---|
| The least round trip of the last 100 to 200 ms is over the base, on this link or for most neighbours | that queue, less 5 ms |
| The mean round trip is over the base, and the base is at least 0.25 ms | twice the excess, and at most five times the base |
| The peer is no neighbour, and gets 8,000 frames a second from eight or more such nodes | 2 ms |

A delay that stays level for 0.3 s may be a longer path, so the link tries without the first two gaps. If the delay then grows, the next
trial waits twice as long. If it holds for three seconds, it is the new base.

A link may save up for two frames, so a single request is not delayed. No gap is over 100 ms, and a frame of 32 KiB never waits. Round trips count up to
500 ms. While most neighbours show a queue, elections slow down to match. `regrid_paced_total` counts the frames held back.

### Relays

A *tunnel* is a link through a third node, which passes packets on unread. Its ends number the packets, and close it at the
first gap, so the rest of the protocol sees an ordinary link that has broken. A direct link always replaces a tunnel.

- **In a cluster of more than 64 nodes**, requests are forwarded through tunnels. The nodes are laid out in a square, by zone
  and host. A node reaches another through the one in its own row and the other's column, and failing that through the opposite
  corner. With 1,000 nodes, each has at most 62 such links, however many forward to it. Clients that route by slot use none.
- **Two nodes that have lost each other** look for a third that reaches both: at once if their link is silent, after 150 ms if
  both corners fail or it cannot be dialled, and after half a second if neighbours' link is broken. The first knocks go through all neighbours at once.
  A member that is cut off from its owner alone then keeps serving and stays caught up.

A relay reports at once when one of its two links breaks. When that happens, or the relay fails, requests in its tunnels are treated as after a failover, and are
sent again. A relay holds up to 1 MiB for 200 ms for each link that it has yet to open.

## Receipts

A receipt is the record of one write with an id: its lane, its time, a hash of its command and its reply. It is part of its register's
state, so it is chosen, stored, moved and taken over with the change that it describes. Commands has the
forms of id and the errors.

### Where they are

| Place | Holds | Sent |
|---|---|---|
| The *tail*, in the register's head | The newest, up to 104 bytes: three of a counter's | With every change |
| *Packs*, which are parts | Up to 32 each, made when the tail overflows | Once |

A receipt takes 20 bytes and its reply. A reply that only repeats the head's version and number takes one byte. With `lane@micros`
most registers hold one receipt, until a window and a quarter after their last write.

### When they go

| Reason | When | What then refuses a duplicate |
|---|---|---|
| Superseded | Its lane has a later receipt on this register | That receipt |
| Old | After the retry window of served time | The register's *horizon*, with `IDEXPIRED` |
| Acknowledged | Its id is `lane@micros`, the owner has seen a later id of the lane, and a grace has passed | The register's *fence*, with `NOTAPPLIED` |

Receipts go with the register's next write. Only old ones get a round of their own. When the last has gone the fence becomes part
of the horizon, and when the register is removed its horizon becomes part of the slot's.

An owner keeps each lane's latest time in a table of at most 12 MiB, for about 400,000 lanes. The table is neither stored nor sent. If an
owner lacks an entry, as after a failover, receipts wait for the lane's next id or for the window's end.

### The fence

The fence is the latest id time among a register's acknowledged receipts that have gone. A `lane@micros` id that has no receipt and is
no later than the fence is refused. Either it ran and was acknowledged, and no one is listening, or it never ran. So a caller that still
awaits it knows that it never will, and may send the operation again under a later id. The other forms of id ignore the fence.

`a:5` is the same id as `a@5`. A caller that gives up a lane while an outcome is unknown can therefore finish the operation later in
that spelling, whatever the fence. The Go client's `Error.ID` is spelled so. After that the lane must never be used again.

The grace keeps the fence behind ids that are on their way. It is 100 ms in the tail and 300 ms in packs, and must have passed both
since the id's time, by the cluster's time, and since the receipt was made.

| Trouble | Effect |
|---|---|
| A client's clock is behind, or its request is delayed, by more than the grace | On a busy register, one more round trip. The Go client then moves its clock up. |
| A client's clock is ahead, by up to a quarter of the window | Its receipts, and those in the same packs, last that much longer. |
| One node's clock is wrong | None |
| Most nodes' clocks are behind | Receipts last that much longer. Beyond a quarter of the window, ids are refused as dated ahead. |
| Most nodes' clocks are far ahead | A register that takes an id of that time, lent or not, can refuse correct ids until the true time has caught up. |

### Lent ids

A node that forwards a write without an id lends it one of the form `lane@micros`, and sends it again after a failover. The client
never sees that id. Neither the fence nor a lack of memory refuses it, and the horizon only on a later try. A write that changes
nothing keeps no receipt.

Such a write can still get `UNKNOWN` at a failover if:

- the node that took it was itself the owner;
- its reply was over 1 KiB, and so was not kept;
- it was lent no id, because receipts at the owner took more memory than was still free, a disk or memory near it was full, or
  the node had not yet heard any clock but its own.

The receipts cost what any others do. Clients that send each command to its key's owner make none.

### When memory is short

Receipts may have the memory that values leave. A register may hold no more of it than is still free, not counting the last quarter,
but always 1 KiB. So the keys that hold most are refused first, with `TRYAGAIN`, and the last quarter is for those that hold little. A write whose reply
would not fit is undone.

When the memory is full, new ids get `OOM`. These go on even then, if they lengthen no value:

- repeats, and reads;
- deletes, releases and renewals that apply;
- a write that replaces its lane's receipt in the tail;
- a write with a reply of up to 96 bytes whose id acknowledges an earlier one, unless the disk is full or the register holds 64 MiB of receipts.

## Time

Leases and expiries count down on monotonic clocks. One wrong wall clock ends none of them early, provided that a slot has more than
one replica.

| What happens | A lease ends | An expiry ends |
|---|---|---|
| Failovers, moves, and restarts or reboots of some members | on time | on time |
| All processes restart at once | on time, or when the slot is served again | the same |
| Wall clocks jump, on any number of nodes | on time | on time |
| All of a slot's machines reboot at once | late, by the time from their last commit to their return | by the time of day |

On time means within a second, beside a lease's own margin of 1%.

### The age of a state

A state holds the time that it had left when it was proposed. Each member keeps its *date*: a time by which it had surely been proposed.
The date is *exact* if the state had only just been. Every age that follows from a date is a lower bound, so members may take the
greatest that anyone tells them.

- Dates are on a clock of the node's own, which starts with its data file. Within a boot that is the kernel's monotonic clock plus a constant.
  After a reboot it goes on from the last commit. It stops while a machine is suspended, which only lengthens things.
- Only states with a lease or an expiry have their dates stored. A date stays exact through a restart, but not through a reboot.
- A state that is sent in a catch-up or a takeover comes with its age. One whose frame was delayed by 250 ms or more is not exact.
- A member with dates that are not exact asks the other members about them, in the background, and stores what it learns. It looks at about
  400,000 registers a second. It asks again whenever a member comes back.

A plain expiry also holds its deadline as a time of day. That is used only while its date is not exact, and then half a second
late, since the clock that judges it may be ahead of the one that set it. A lease never uses it.

### The time of day

Every frame carries its sender's wall clock, and the round trip bounds how old that reading is. From its own clock and its neighbours', a node takes:

| | Is | Decides |
|---|---|---|
| The earliest time | the latest that a majority has reached | whether a deadline has passed, and how long `EXAT` lasts |
| The latest time | the earliest that a majority has not passed | the deadline that is stored for `EX`, and which ids are too far ahead |
| The cluster's time | its own clock, moved to between the two | the grace of receipts, and `TIME` in a script |

Among three clocks both are the middle one. If only two are heard and they differ, each decision takes the one that makes a key last
longer. A node without neighbours has only its own.

A node's *skew* is its own clock less the cluster's time. It is in `regrid_clock_skew_seconds`, and `regrid status` notes half a second or more.

## Far nodes


A node's *distance* is its round trip to the nearest majority of its own group, without queues. The cluster map records it.

| Rule | Value |
|---|---|
| A member is far if its distance is over | 1.5 times the median of the slot's members, plus 10 ms |
| A distance is recorded if it differs from the map's by over | a quarter, plus 5 ms |
| It must first have been steady for | 3 s, and twice as long after each change, up to 10 min |
| Distances change the map at most every | 20 s |

So only a minority of a slot's members can be far, and sites that are all equally far apart all own slots. A node that is down
counts with its last round trip, so a failure moves no slots but its own. The map keeps the distances over a restart.

A far node's slots are shared among the other members, and hot slots are not moved to it. It stands in only
if no nearer member is fit, and hands the slots back when one is. `regrid status` names far nodes in a note, and counts the cluster as healthy.


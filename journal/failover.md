# The wait after a kill or a freeze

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
was 71 ms and 18 ms (one run each). [docs/performance.md](figures-8df9e75.md) has the current figures.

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

## The same delays on the new engine

The table moved into an arena of huge pages, and the advice for Go's heap went. A kill then cost 39 to 102 ms again. A throwaway build noted
the time of each link event, each step of each campaign, and each send and answer of a slow operation. All figures below are from five nodes of
two cores on a shared machine, in the rush at 120,000 operations a second with 20,000 connections, unless they say otherwise.

| Milliseconds after a kill | At first, at 150,000/s | In a quiet run now |
|---|--:|--:|
| Peers and clients see the sockets close | 24 | 2 |
| The slots have been walked, and the first retry has reached the heir | 32 | 6 |
| Pre-vote | 35 | 8 |
| Prepare, with a sync | 39 | 11 |
| Survey | 42 | 13 |
| Sweep, with a sync | 51 | 17 |
| The operation is chosen | 62 | 21 |
| Its client has the answer | 83 | 22 |

| Change | By itself |
|---|---|
| **A keeper holds the memory** | The sockets close after 1.9 to 3.4 ms, not 13 to 29. |
| **Clients turn to the heir.** Their second choice had turned with the slot, while heirs go by ranges, so three retries in four were forwarded. | The longest wait was 58 ms in one run, against 65 and 79, all at 150,000/s. |
| **Slots are prefetched in the walk** after a failure, and repair walks only its own jobs | That step takes 2 to 3 ms, not 2 to 4. This is hardly beyond the noise. |
| **A peer is suspected on the dot**, not at the next tick of 5 ms | In quiet runs the four peers agree within 1 ms, not 3 to 4. A member that is late refuses the pre-vote, which costs 5 to 8 ms. They still differ when they remember different pauses. |
| **Suspicion and hedges after 30 ms**, not 50 | See the next table. |

With 300,000 registers, in turn: the longest wait after a kill was 48, 39 and 40 ms before, and 16, 18 and 29 ms after.
With 2 million, it was 27, 36, 39 and 48 ms after, while the host stole up to 2.5%, and 33 ms with 11%; seconds with no failure in them had waits of up to 56 ms in those runs. With over 20%
stolen it was 69 and 88 ms, against 106 before, and 91 ms for a freeze. One Go client at 80,000/s waited 17 ms for a kill, and 81 ms for a freeze with 14% stolen.
**So the aim of 25 ms is met only on a quiet host.** Nodes of four cores at 300,000/s were not measured.

### The keeper

Memory is freed by the last process that uses it. So a child made with `CLONE_VM`, which has none of the sockets and sleeps on a pipe, moves
all the freeing behind the closing. It does not depend on the heap's size or on huge pages. The price is 30 lines of assembly, for amd64 only, and a second line in `ps`.
It does nothing for a machine that loses power, which looks like a freeze, and is no sure help where both processes are killed together, as in a container.

| Other way, not built | Why not |
|---|---|
| A companion that is told by `PR_SET_PDEATHSIG`, and shuts the sockets down | It needs every link passed to it, and clients would still hear late. |
| A thread with a descriptor table of its own | It needs another connection to each peer, and may itself be the last to leave. |
| Suspect sooner | No safe suspicion is shorter than the 13 to 29 ms that it would replace. |

We missed that a mapping keeps its file open, and with it the file's lock. A node that was restarted at once found its marker locked by the keeper, and lost its
trust. An end-to-end test caught that twenty minutes later. The marker is now mapped through a second open file.

### When to suspect

The old detector had one step, so a wrong guess meant a catch-up of every slot, and it waited 150 ms. Now a suspect is still sent everything, and is lost only after 450 ms.

| Peers suspect after | Clients hedge after | Longest wait for a frozen node, ms | Suspicions under `scripts/noise` |
|--:|--:|---|---|
| 150 | 50 | 197, 206 | not run |
| 50 | 50 | 82, 93; before the other changes 93, 109 | none in 15 s |
| 30 | 50 | 71, 88 | |
| **30** | **30** | 51, 53, 56, 61, 67, 85 | none in 15 s and in 40 s at 100,000/s, nor in 35 s at 2,000/s |
| 20 | | not run | 4 in 15 s, with 8% of the CPUs lost to other programs too. No slots were taken for them. |

Those runs are short: they show that false suspicions are rare, and not that there are none. So a false takeover was forced, by freezing a node for 40 ms.
The peers took 874 slots before they heard it again, and handed them back a second later. The longest wait was 51 ms, 11 more than the pause itself,
and the p99 of that second and the next 16 and 10 ms. A freeze of 100 ms moved all 3,276 slots, for a longest wait of 58 ms.

The client's steps that cost a connection stayed near their old times. At twice 30 ms, every client behind a balancer would have opened one at each failover.

### Tried, or left

- Taking idle slots 16 or 32 at a time, not 96. The longest waits at 32 were 20, 22 and 49 ms, which is no better, and the last slot served after 100 ms, not 45.
- Skipping the pre-vote after a broken link would save the 2 ms in the table. But one bad link would then make a working owner prepare again for a quarter of its slots.
- What is left is three syncs and two more round trips, one after another, each slowed by the crowd of retries. When a survivor is short of CPU or the disk hiccups,
  each takes 5 to 10 ms, and 25 ms is missed. Joining the survey to the promise would save one round trip, but the survey is what makes an old disk safe.
- A node that thaws after 700 ms first reads all that was sent to it, for 60 ms. Clients whose routes still name it go back at its first reply, and in one run waited 81 ms.
- We guessed that the takeovers' own CPU was the cost. All 3,277 take about 90 ms over four nodes, a tenth of what those have in that time.

## A third trace

The aims were now 20 ms after a kill, 45 after a freeze, and 30 from the first suspicion until every slot serves. All processes noted each slot's steps in one shared file (2d36eac6, removed in 9b75a4e0).
Five nodes of four cores ran the rush, and one after another failed, every 5 s, with switches in random order. Runs with over 1% of steal are left out, unless stated.

| ms, with 64 idle campaigns in a round | Kill | Freeze |
|---|--:|--:|
| The first member suspects | 2 to 3 | 30 to 31 |
| The last one does | 4 to 5 | **32, 32, 44, 66** |
| From an awaited slot's prepare to its sweep: median; worst | 4 to 5; 7 to 12 | 4 to 5; 8 to 10 |
| From then until that is chosen | 4 to 5; 8 | 4 to 5; 9 to 10 |
| Slots that a request had to wait for, of 3,277 | 170 to 210 | 460 to 640 |

So each of the two round trips takes twice what a write does. The drivers are 70% busy meanwhile, and no commit took over 3 ms. Surveys and failed campaigns hardly occur.

| Switch | Longest wait after a kill | All slots serve, from the first suspicion | Longest wait after a freeze |
|---|---|---|---|
| 64 idle campaigns in a round | 27, 37, 26, 28, 28 | 35, 38, 26, 23, 24 | 53, 68, 62, 97 |
| 16 | 27 | 40 | 62 |
| **All at once.** The limit is now 1,024 | **21, 23, 24** | **11, 13, 17** | 53 |
| All at once, but 10 ms after the awaited ones | 28 | 22 | |
| The generator hedges its oldest calls first | | | 56, 60 |
| That, with idle slots 10 ms later; all at once; both | | | 56, 58; 87; 71, 65 |
| That, with 20 ms of patience for 30, in clients and peers | | | 58 |

The third column is of kills. **The last is set by the most patient member**, and not by the switches: where the last suspicion came after 40 ms, the wait was 62 to 97, and with steal up to 119.
Each member has its own memory of pauses, its own excuse, and an allowance for queues that the others' takeovers lengthen. Repeated freezes make that more likely than one would.
A quarter of the slots waited for that member. It now takes a fellow's prepare as word that a majority has given up, and then allows only the 30 ms.
In the simulator, a request whose heir had been paused just before the freeze is answered within 50 ms. A like story took 181 without the rule.

**Neither wait's aim is met**, and the two changes were not timed together at full size. `noise` was tried only on a host that stole 36 to 44%, where both builds collapsed, and one run of the new one was stopped after 45 s.

| Guess | What was found |
|---|---|
| Awaited slots should go first | They did already. Holding the others back gains nothing clear, since each then meets a request of its own. |
| A message for a set of slots would help | Not built. All slots serve 3 to 6 ms before the slowest request ends, and messages are [a sixth](fleet.md#a-takeover) of that work. |
| Retries wait behind each other on a connection | Each has its own in this load. |

After a kill, the slowest call was often sent again only at 7 to 14 ms. Presumably its socket had closed late: the dead process has 8,000. After a freeze, the floor is the client's 30 ms,
the pre-vote and the two round trips, while 1,800 hedges arrive together. That is about the 53 ms that were seen.

## Rejoining

With 16 catch-ups at a time for each peer, a restarted node needed 1,468 steps of the benchmark's rig to be trusted again; with 64,
133. But 64 saturated the returning node, whose own clients then saw a p99 of 50 to 89 ms. The limit is 24, and slots are handed
back 16 at a time. That gave 27 to 40 ms.

[catch-up.md](catch-up.md) has the limits that replaced these, and loading on several cores. [heirs.md](heirs.md) has the slow seconds that were left.

On the new engine, a node with 2 million registers that had been down for 2 s loaded them in 0.6 s on two cores, and was trusted in all slots between 0.83 and 0.93 s after its start,
under the rush (one traced run; on a busier host the load alone took 0.93 s). Nothing was changed for that.

## The pace of campaigns

After a power cut, four of five nodes took 13 s or more to serve all slots, of which 5 are the grace. The limit of 96 campaigns under way was meant to bound work, but a campaign
mostly waits, for three syncs and five round trips. The far site had already needed an exception for that. The limit is now on starts, 32 in each tick of 5 ms, and the exception is gone.
A refused request also marks its slot as awaited now, which it did not before. The two were measured together.

| Five four-core machines, 2 million registers, 280,000 a second | 8df9e75 | Now |
|---|--:|--:|
| From the start of four nodes until the first slot serves | 6.5 s | 6.5 s |
| Until all do | 12.5 s | 7.5 s |
| Takeovers, for 16,384 slots | 23,000 | 18,900 |

Eight times the limit until a node's first vacancies are filled, which a model-written study tried, gave 9.4 to 12.2 s.

**A slower pace did not help awaited slots.** A trace showed the engine busy for 18 ms in 20 during a failover, mostly with idle slots. So I tried 8 in a tick, and more only when thousands are
vacant. The longest waits were 206 ms after a freeze and 156 after a kill, against 148, 239 and 130. Slots that are not taken early are asked for a little later, and cost the same then. It was not committed.

### A member that suspects late

A member that still heard the owner refused the pre-vote, which cost a wait and a round trip. The candidate used to wait a quarter of a trip to make that rarer. Now the member
answers when it knows: after the owner's next frame, or when it suspects too. For the loss of a near site in the simulator, twenty seeds went from 460 to 618 ms to 445 to 555.

I also had a member put off its campaign when a better one asked for a pre-vote (2b7a351, removed in fb8898c). No story needed it, since the prepare arrives before a second pre-vote could end,
and the duels that I had seen had another cause ([data-centres.md](data-centres.md#at-the-full-rate-on-separate-machines)).

### Where the time goes between machines

On those machines an idle write takes 7 ms, and the longest wait at 280,000 a second was 130 to 230 ms after a kill and 150 to 240 after a freeze (146 and 258 with 8df9e75). So none of this made it shorter there.
Suspicion came at 30 ms, as intended. Each of a hot slot's six steps then took 7 to 10 ms, where the round trip at rest is 2: the 800 takeovers of each survivor fill its engine's thread, and the links' pacing
adds 3 ms. With pacing off, one run had 116 ms. I first read the trace as late suspicion, and nearly lowered the allowance for pauses; the machines' clocks differed by 22 ms.

## A true 20 ms

[The earlier trial](#when-to-suspect) lowered only the floor. Patience was also twice the longest recent gap between frames, and the 10 to 15 ms between two ordinary heartbeats counted as one.
These figures are from `bench peak` on a quiet 32-core machine, with a throwaway build that counted events in each millisecond.

| ms from the freeze of two nodes | Before | After |
|---|---|---|
| The last of three survivors suspects both | 38, 32, 31 | 24, 24, 24 |
| All 6,553 slots serve, in one run each | 50 to 60 | 40 to 45 |
| The longest wait inside a survivor, in those | 79 | 38 |
| Calls that waited there for over 9 ms, in the first 120 ms | 17,900 | 8,300 |

No run had a takeover beyond the two moves of those slots. Under `scripts/noise`, two runs of 15 s had four takeovers each, and a p99 of 8.0 and 8.3 ms. A false suspicion takes hundreds of slots, but what moved those four was not traced. The rule took three tries:

| Patience | What happened |
|---|---|
| 20 ms, and twice what a gap had beyond 15. The table has this | The simulator also draws a floor of 5 ms. No gap then taught anything, and 15 seeds never settled |
| The longest gap, and once more what it had beyond a heartbeat | A link with only heartbeats had 5 ms of margin. Stories whose delay steps up by 10 ms began with a false failover |
| **That, counted from the link's usual gap.** A sender whose frames have been dense sends its next heartbeats after 5 ms | A busy link has 20 ms and a quiet one 30, as before. Both have a margin of 10 ms |

**The longest wait stayed at 130 to 150 ms, and was the client's.** Its repeat of a hot slot's call went to any member, so one time in four to the zone's other node. By then its wait had grown, and was doubled. A repeat now goes to another zone. What that gains has not been measured.

The story of an owner that loses 2% of its packets allows 2 s for its benching. Over 150 seeds that took 1.16 s on average before and 1.15 after, with two and three seeds over the limit. So any change of timing may fail one of its 24.

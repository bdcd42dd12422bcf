# Admission in one place

## The problem

[Early refusal](early-refusal.md) held against deep pipelines, but told light clients from heavy ones only by depth. A connection with nothing in flight always got in, and a node was overloaded only if it owed 20,000 replies.
Under four times its capacity from 10,000 connections, a cluster answered 40% of its peak in time, and light clients had a p99 of 4.3 s. The decision was also spread over five functions of the session.

Two loads look like a flood and must not be refused: the 100 to 300 ms of backlog that a failover leaves, and a closed loop with many callers.

## The roofline

To refuse a pipelined command costs about 0.3 µs, against 15 to serve it on five nodes of one core. So three refusals for each answer cost 6%.
But a visit to a socket costs about 12 µs, whatever is said. To answer N connections within 100 ms takes 12 N µs of every 100 ms: **a quarter of a core for 2,000, and all of it for 8,000.**
With 8,000 busy connections for each core, no rule can both refuse promptly and serve 90%. And it never pays to refuse a command that came alone.

## The rule

`front/admission` judges each command once, before it is parsed. It goes by times, where the old rule went by counts.

| State | From when | What changes |
|---|---|---|
| Crowded | For 60 ms, requests have waited 15 ms for a worker and a step, or have filled the window and taken too long | The window becomes 20 ms of work. Heavy connections stand in line for it, even with nothing in flight, and their sockets are read last. |
| A user is overloaded | Its backlog would take 0.4 s at its best recent rate, and is growing or has stood for that long | Its heavy connections' own commands are refused at once if they find no room, or are stale and have a newer one behind them. |

A stall leaves a backlog of its own length, and a closed loop has one of its callers' wait. Under 0.4 s neither is refused, and beyond that the deadline would refuse them anyway.

A connection's *usage* is what it asked for in the last second. It is *heavy* above the level to which all would have to be cut to fit what their user gets. That level is found by one multiplication in each sample,
so nothing is sorted or counted. Only the users that get most have heavy connections. A flood of `PING`, of errors or of commands over a rate gets nothing, and so would be read
ahead of real work. Hence a connection that sends 16 commands in a row without a request is read last too.

Deleted: `calmBacklog`, `refuseAfter`, the rule that refusals count as backlog, the memory quota's own limit on pipelines, and four of the five places.
**The new rule is not shorter**, since it has a line, users and shares that the old one lacked. The engine's deadlines and bounds on memory stay, because requests from peers and scans do not pass the front's gate.

## What the model found

`admission/model_test.go` runs the rule in simulated time, against a queue of 100,000 a second. The first version passed a run with deep pipelines on real nodes, and failed six of the model's eight stories.

| Fault | Seen | Cure |
|---|---|---|
| Shares were the window over all active connections, light ones too. Whoever held the rest kept it. | A closed loop with a wait of 300 ms had 40,000 refusals a second | Divide only what is left by those who want no more |
| After a stall, light connections passed the line for as long as the backlog lasted | 8,151 refusals after 300 ms, at 90% of capacity | A command that has waited 370 ms runs, unless its user is overloaded |
| 30,000 callers with one command each ask for little, because they wait | Light clients were refused in their place | A wait counts as usage |
| A rate that is still rising makes any new closed loop look hopeless | Ten seconds of refusals | The backlog must be growing, or have stood for 0.4 s |
| With disks that suddenly take 65 ms, the window shrank for good | 17,000 of 150,000 a second served | If the least window does not cure a delay, that delay is the base |
| A user that was starved as it began stayed heavy | | Its refusals end when its commands have found room for 240 ms |
| That last chance let in all of a closed loop of one second, just before it counted as overloaded | Light clients waited 693 ms | It is only for a backlog that can be worked off in time |

**The last chance looked needless for an hour.** Once a wait for other nodes widened the window (32a9bac6, by reading; it was not bisected), its story passed without it: the model's whole queue was elsewhere, and no command stood in line for long.
With a third of the queue on the node itself, a stall of 300 ms at 90% of capacity ends in 6,280 refusals on 2,000 connections without the rule, and 10,964 on 10,000. With it there are none. The story now has both kinds of queue.

**A wrong guess.** To keep one slow commit from closing the window, its rate was let fall only by a tenth in each sample, and samples without answers were skipped. Answers come in bursts, so both overstate the rate,
and the window then settled far below capacity without reaching its floor. A crowded node now averages all samples alike.

## What real nodes found

One node of one core on a crowded machine, one run each, with 2,000 to 8,000 flooding connections. Each row adds to the one before.

| Change | Light clients' median, ms | Their p99 |
|---|--:|--:|
| The old rule; 8,000 connections of depth 4 | 3,244 | 4,358 |
| The new rule, with heavy sockets read last | 1,491 to 3,490 | 2,040 to 4,555 |
| A wait counts as usage | 18 | 261 |
| The same, on 2,000 connections of depth 16 | 113 | 1,450 |
| While sockets yield, input gets half of a worker's turns among replies | 14 to 22 | 176 to 184 |
| Only the newest 512 sockets go ahead of those that yield | 20 | 86 |

The second row gained little because a flooding connection that is kept waiting sends 10 commands a second, and a light one 5. In the fourth, workers wrote replies first, and each reply let in another command that had been held back, so no input was read.
The last is for the start of a flood, whose sockets are not known to be heavy until each has been read once.

`regrid chaos --mode alone --faults overload --rate 2000 --callers 64` floods as fast as TCP allows. Five nodes and the flood shared four crowded cores, and these are the checked callers' figures:

| | Their p99, ms | Their errors |
|---|---|---|
| The old rule | 195, 222, 219, 281, 197 | 82, 79, 141, 117, 134 |
| The new one | 352, 383, 340, 383 | 66, 24, 23, 10 |
| The base delay falls while requests await a step | 324, 336, 311 | 91, 72, 38 |
| At most 16 refusals for each request that can be served, or 800,000 a second | 242, 231 | 10, 0 |

In the second row, a moment without CPU had passed for a slow disk. In the third, each node refused 2.7 million commands a second and served 17,000. With the budget it served 21,000.
[The first budget](overload.md) had been dropped because it left a stale queue in the kernel. This one does too, but only beyond about 17 times the capacity.

## At full size

`scripts/figures.sh` offers five nodes of one core four times their closed loop's rate, from clients that repeat a command after 100 ms. Light clients send 1,000 a second on 200 connections.
Each line is one run on a quiet machine, and no answer was wrong. The window was 25 ms unless stated. In the runs of 10 s, other work on the engine lies between the two builds.

| Row | Rule | Answered in time, a second | Of the closed loop's | Refusals' p99, ms | Light p99, ms |
|---|---|--:|--:|--:|--:|
| `flood-deep`, 120 connections, 4 s | Old | 303,000 | 103% | 231 | 110 |
| | New, before the changes to the workers' queues | 330,000 | 106% | 143 | 92 |
| The same for 10 s | New | 413,000 | 109% | 115 | 105 |
| | **New, with a window of 20 ms**; 2.2% of steal | 358,000 | 126% | **99** | **96** |
| `flood-many`, 10,000 connections, 10 s | Old | 150,000 | 73% | 2,654 | 565 failed |
| | **New** | 183,000 | 126% | **256** | **111** |
| `flood-wide`, 40,000 connections of depth 4, 4 s | New, before those changes | 45,000 | 45% | 391 | 614 |

After the runs of 10 s only the first second was not normal. Deep pipelines only just meet the 100 ms, in one run on a slower machine. **With many connections both waits miss it.** Late refusals probably come mostly in the first second, when they wait in order behind a full window's replies.
`flood-wide` is beyond the roofline, and 114 of its registers could not be read back afterwards.
None of those had a wrong or missing value, which is counted apart. The bench then gave a read-back only the flood's 300 ms, on nodes that were still working the flood off, so refusals or waits are the likely cause.
But any other error would have counted alike, and the bench kept none. It now waits 10 s, and names the errors.

The shares flatter, because the closed loop's impatient callers are themselves refused. 16,384 patient callers on 110 connections and a quarter of the registers made 549,000 a second with no refusal, and 358,000 is 65% of that.
`flood-many`'s closed loop made 145,000 a second, where the old rule made 205,000, of which 183,000 is 89%. Its callers repeat their commands too, so it is not quite closed, and it got 900,000 refusals.
Probably they pile up at the slowest node until that counts as overloaded, and it then runs one command for each visit.

Two users shared one node of one core, with TLS. One offered 500,000 a second on 1,500 connections, and the other 5,000 on four, so that each of its connections was the heavier:

| Rule | The flood, in time | The other user |
|---|--:|---|
| Old | 9,500 a second | 2,281 a second, a p99 of 5,931 ms and 23,187 refusals |
| New | 98,800 | 4,961 a second, a p99 of 54 ms and none |

**Cost.** A worker tells the gate of its load once in 16 requests or a millisecond, where it wrote up to eight shared words at each visit. In one profile each of unpipelined writes on two cores,
the front's own code took 0.41 of the time of the kernel's TCP functions, against 0.49. Over a fifth of what is left is one miss, on the first finished call of a visit.

## What is left

- **A flood whose senders cap what they have unanswered is a closed loop.** If all of it is under 0.4 s of work, it is served in full and nothing is refused. Senders that give up after 100 ms then get almost nothing in time: 3 to 5% in two runs.
  Serving their newest first would help them, and make some patient callers wait 0.4 s. It was not built.
- Within one user, a connection that asks for as much as each of a wide flood's is heavy too.
- Work is counted in requests and bytes. A user's slow scripts or large replies count for no more than its small ones.
- Shares and rates hold at the node that a client talks to. An owner does not know whose the forwarded requests are.

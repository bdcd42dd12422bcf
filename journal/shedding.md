# Overload by datagram

## The problem

[Admission](admission.md) has a flood wait in its own connections. [Datagrams](datagrams.md) have none: all users' packets share a socket. The first node refused a busy user's calls once a crowded window was full, and never set the hint.
On three nodes of one core, at four times the rate of a closed loop, another user's p99 was 7.8 s. Even the closed loop was refused. At 80% of the capacity a hiccup once fed itself for two seconds, since each call that waited 10 ms came again.

## The roofline

An answer costs a small cluster about 22 µs. A refusal needs the same packet in and out, and the model takes it as a third of that. So three refusals for each answer would take half of the node.
Even reading is too dear. In traces of a flood's start, a node that gave up to half of its time to reading served a third of its usual rate. Only calls that are not sent are cheap enough.
The plan was to drop packets unopened. But to open one takes under 1 µs, and only then is its user known.

## A line for each user

A call that finds no room waits in the node, parsed, behind its own user's. Each user may always have an even part of the window. A failover's backlog is thus served in full, and the same 0.4 s as for connections tells it from an overload.

| Option | Seen |
|---|---|
| Cut a standing queue in the socket, as CoDel does | Not built. It drops all users alike, and a failover's backlog stands for 250 ms |
| Read until the socket is empty | With a node built to be slow, the first second of a flood had 583 answers. So no hint got out, and the other user waited 2.8 s |
| **Read for half of the time at most**, and call a user overloaded once its backlog *will* pass 0.4 s | 19,000 answers, and 0.5 s. The two changes were not timed apart |

The second of those was a mistake. In the full peak that forecast took a failover for a flood, and 1.8 and 4.8 million calls were held back in two runs. The model's stall had not shown that. All figures below were taken with the forecast.

## The share to hold back

A small client hears from a node once in 0.1 to 0.6 s. A controller that raises and lowers the share by the queue would act on clients that have yet to hear its last step.
So each request says what share its sender holds back. One that came with a quarter's chance stands for four, and the node knows what all clients want, however old their hints are. The share is what it can serve over that, corrected by up to a quarter to keep 25 ms in line.

In the model, a node of 100,000 a second is offered 400,000:

| Clients | Served, in the first 2 s | Later, in each half second |
|--:|--:|--:|
| 10 | 96% | 98% |
| 15,000 | 94% | 98% |
| 60,000 | 82% | 90 to 95% |

In the last row a client hears so seldom that hints lapse, and calls come in waves. A correction of up to a half made that worse, with 82% in the worst half second. Hints that last for a random time gained little.

What else was wrong at first:

- The rate that can be served fell with the calls that came, so the hint outlived the flood. It now falls only while calls wait.
- The line emptied now and then, the node counted as calm, and its wide window cost the other user up to 157 ms. It now stays crowded while the hint is needed.
- Clients retried a call that was held back after 2 ms. Six times as many then seemed wanted, and the share to send was 8 in 256. They now pause for 128 ms, and the generator's lag under the flood fell from over 100 ms to under 10.
- A late node was passed over, so calls were forwarded between nodes that were all full. A node that asks for fewer calls no longer is. One run each gave 74% and 113% of the closed loop's rate, on a machine whose speed swings by a third.

A client that hears nothing was to halve its share. That was not built: replies come at the node's capacity whatever is offered, so each client hears as often in a flood as before it.

## Repeats

A budget cannot bound them, since each of 60,000 clients has its own 16 saved up. A hint of the node's wait would reach a client no sooner than its own late reply.
So a repeat bears its call's age, and the node drops it if its own queues take half as long.

Three nodes of one core took 70,000 calls a second, and three times that for 150 ms in each 2 s. Three runs each, in turn:

| | p99, ms | Longest, ms |
|---|---|---|
| Before | 741, 614, 811 | 3,932, 3,523, 4,014 |
| All of this, but for dropping repeats | 1,630, 823, 1,090 | 5,341, 1,868, 2,556 |
| **All** | 737, 128, 889 | 2,376, 963, 1,958 |

Such a burst is at the edge of the 0.4 s. In the two worse runs it counted as an overload, and hints then held calls back for up to a second after it.

**A wrong guess** was that a failover leaves no queue long enough to matter. The repeats of calls that had gone to a frozen node were dropped too. So a repeat also names the node and zone that were tried first, and passes if those are away.
This is the peak on five nodes of one core, at 60,000 a second for 4 s:

| Repeats dropped | p99, ms | Longest, ms |
|---|---|---|
| None | 31, 41, 75, 55, **975**, 23 | 102, 145, 237, 514, **2,146**, 86 |
| All that are hasty | 83, 55, 98 | 913, 762, 1,262 |
| **Those whose first node is not away** | 67, 67, 42 | 144, 132, 124 |

Two more runs of the last, with 4% of steal, had 148 and 76, and 680 and 451.

**Probes fed it too.** A client probed a node with 1,200 bytes whenever a call was late, and all members when it was late twice. A flood's 6 s had 620,000 probes and 34,000 repeats. A node must now owe a reply for 150 ms first.
With hints in place, that alone took the probes of 3 s from 92,000 and 101,000 to 16,000 and 9,000, and the other user's p99 at the flood's start from 461 and 512 ms to 303 and 110. The later rule, by which a client probes before its next call, has about twice as many.

**A forecast took a failover for a flood.** A user at first counted as overloaded once its backlog *would* pass 0.4 s. But a survivor is slowed by its takeovers just as the silent nodes' calls come to it.
In two of three runs of the full peak, clients then held back 1.8 and 4.8 million attempts, and waited for up to 7 s. One of those runs had 6% of steal. The forecast is gone, and only a backlog that *has* passed 0.4 s counts, as for connections.
`TestAFailoverIsNotTakenForAFlood` failed with it, and the model's floods pass without it. The next table was measured with the forecast, and small floods without it served only 43 to 86% on a crowded machine. At full size they served 98, 112 and 106%, and the other user had 101, 89 and 104 ms.

## At full size

`scripts/figures.sh -d 8 flood-creds` offers five nodes of one core four times their closed loop's rate, from 15,000 clients. Three runs each, in turn, on a machine that ran nothing else. No answer was wrong.

| | Answered in time, thousands a second | Of the closed loop's | The other user's p99, ms | Its failures | Seconds after that were not normal |
|---|---|---|---|---|---|
| Before | 94, 160, 116 | 68%, 108%, 80% | Endless | 186, 226, 192 | 1, 1, 1 |
| **Now** | 157, 169, 160 | 109%, 105%, 101% | 129, 79, 112 | 0, 0, 0 | 2, 2, 2 |

**The other user misses 100 ms in two of three runs.** Its own warm-up also covers most of the flood's start. Recovery takes a second more than before, as hints lapse.
The closed loop of 4,096 impatient callers was refused 27,000 to 54,000 times in each run before. Now it was not in two runs, and counted as an overload for a while in the third.

In the worst run before, 5,746 slots were taken over, and one second had 30,000 answers. No run had a takeover afterwards. A node stands aside for refusing only if the others have room, so that rule was left alone, and calls that are held back count as refused for it.

## What is left

- **The start of a flood.** On a node of one core the calm window holds over 100 ms of work, and the socket overflows until the hints have spread. For about 0.3 s another user's calls wait 200 to 500 ms.
- A hint lasts for up to a second after the load has fallen, since a client that holds back most calls hears little.
- **A light client of the flooding user still shares its line.** Beside 40 busy clients, one with 17 calls a second lost all five of its leases, which over TCP it keeps. The node now counts each client's calls, and lets a light one send as many as the others.
  It then lost two and three, until [renewals turned to TCP](bugs/flood-costs-a-light-client-its-leases.md). That was probably at the flood's start, when its calls wait behind the whole backlog. With that count, a small flood had 83,000 and 72,000 answers a second, in turn with 69,000 and 96,000 without, on a crowded machine.
- Floods by TCP were [mended later](floods-by-tcp.md).
- Shares hold at the node that a client talks to. A client that ignores hints costs the reading of its packets.

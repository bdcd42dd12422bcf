# The peak on three cores a node

## The problem

Release 8 held the peak on four cores a node, at the edge of a cliff. The aims were to hold it on three, to fail nothing at a third more load, and to shorten a failover's longest wait.
**Every one of those targets is missed.** The cliff has moved and is less steep, but a call costs only a tenth less CPU, and not a third.

## Method

A virtual machine of 32 AMD EPYC cores that ran nothing else, with the commands of [the manual](../docs/performance.md#a-zone-goes-silent). Each build had its own generator. No answer was wrong in any run.
The first run on a fresh machine was often far the worst, probably since its memory was first touched then. So a short load came before the runs below.

To find causes, a throwaway tracer had every process add to counters for each 10 ms, in one shared file. It also logged each attempt of the slowest calls. Variants were switched each half second in all nodes at once.
Those runs were partly on a shared machine, where three survivors took 380,000 to 400,000 a second. The host's speed changed by a fifth within minutes, which is more than most changes gain. So only figures from such switches show a change by itself.

## The targets

These are c1b35d39 and release 8, in turn. Waits are in ms. Steal was at most 0.3%, but 5.5% in release 8's first run by TCP. Lag was under 2 ms, but in that run and where calls failed.

| | Release 8 | Now | Target |
|---|---|---|---|
| The worst class's p99 at 450,000 a second, on three cores | Endless, endless, 18.7 | 35, 42, 11.7 | 10, and none over 25 |
| Calls that failed there | 62,079; 693; none | None | |
| On four cores, with a tenth of each taken | 58, 23, 49 | 22, 21, 15 | 10 |
| The longest wait on four cores | 141, 89, 123 | 76, 65, 70 | 60 |
| Thousands that fail at 600,000, on three cores | 2,216; 1,246; 912 | 181, none, 137 | None |
| Thousands answered a second meanwhile, with the zone away | 195, 245, 362 | 501, 600, 512 | |
| By TCP with TLS, at 337,500 on three cores | 237, 168, 169 | 91, 70, 96 | 25 |
| [Fifteen servers](fleet-at-release-9.md), at 70f7cb10: a lone call's longest wait at a cut | 692, 508, 465 | 473, 473, 358 | 250 |
| A survivor's µs for a call, on four cores | 23.1, 23.2, 22.3 | 21.0, 21.0, 19.6 | A third less |
| The p99 on four cores | 7.1, 9.2, 7.0 | 7.7, 8.1, 6.8 | No worse |

The highest rate within 10 ms was not searched for. On three cores it is under 450,000 for both builds. The TCP row's gain is not in the CPU for a call, which is 25 µs for both, and was not traced.

These were to get no worse. They ran in turn for 8 s on the shared machine, with 0 to 15% of steal, so they would show only a large change. The new build's first `spread-4` and `killed-creds` met 46 and 31%.

| | Release 8 | Now |
|---|---|---|
| `rush-2`: p99 | 28, 340, 6.8 | 10.3, 8.3, 10.1 |
| `flood-creds`: thousands served; another user's p99 | 119, 131, 147; 151, 96, 125 | 138, 157, 147; 125, 98, 141 |
| `single`: median | 1.1, 0.8, 0.8 | 1.2, 0.7, 0.8 |
| `idle`: percent of a core | 6.1, 5.5, 5.1 | 7.2, 4.3, 5.3 |
| `spread-4`: millions a second | 1.20, 1.56, 1.93 | 0.56, 1.72, 1.91 |
| `killed-creds`: the longest wait | 65, 44, 34 | 4,129; 52; 56 |

The last row may be a real cost of the longer timer below, since a busy host gives some clients a long wait just before the kill. Loading the peak's registers takes 7 s again, as in release 8.

## Where the time goes

This is the middle run of the three on three cores, which had 35 ms. Each cell is the mean over the nodes that served, and the thaw's column has all five.

| Means; p99, in ms | Before | The 2 s round the freeze | Two away | The 3 s round the thaw | The 9 s after |
|---|--:|--:|--:|--:|--:|
| **The limit** for a write: one commit | 0.44 | 0.46 | 0.43 | 0.48 | 0.49 |
| **A call**: p50; p99 of the worst second | 2.5; 5 | 3.5; 56 | 5.0; 18 | 6.0; 77 | 3.4; 8 |
| Unread | 0.13; 0.5 | 0.24; 1.9 | 0.19; 0.9 | 1.1; 13 | 0.16; 0.9 |
| Waiting for a step | 0.17; 0.5 | 0.32; 1.9 | 0.29; 1.3 | 0.30; 1.7 | 0.24; 1.1 |
| A read waiting for a majority | 1.2; 3.0 | 2.4; 13 | 2.0; 5.5 | 2.5; 7.8 | 1.8; 4.6 |
| A write waiting for a majority | 1.8; 4.0 | 3.4; 15 | 2.8; 7.6 | 3.3; 10 | 2.6; 6.8 |
| Forwarded, in place of those | 2.8; 5.6 | 6.0; 50 | 4.5; 12 | 5.8; 17 | 3.6; 8.1 |
| Share that was forwarded | 17% | 18% | 12% | 24% | 25% |
| Waiting to be sent | 0.19; 0.7 | 1.8; 22 | 0.60; 4.1 | 2.5; 20 | 0.29; 1.6 |
| Cores, of three; of those, in steps | 2.4; 0.6 | 2.7; 0.7 | 2.7; 0.7 | 2.3; 0.6 | 2.5; 0.7 |

**The machines are busy, and the slowest calls are those behind the backlogs of the freeze and the thaw.** This is a survivor's profile at 400,000 a second, with the tracer and without the build's profile:

| Cause | µs a call | Its floor |
|---|--:|---|
| The kernel sends the reply | 3.4 | The same |
| It delivers that to the client, which loopback does on the sender's core | 3.1 | The same here, and nothing on a network |
| It receives the request | 1.5 | The same |
| The ciphers | 1.0 | The same |
| Parsing, admission and the reply's making | 2.3 | 0.5, by a guess |
| The engines' steps | 5.1 | [About 1](straight-path.md#where-it-goes) |
| Links: sockets, TLS and the hub | 1.9 | Next to nothing, in large batches |
| Commits | 0.7 | Likewise |
| Turns, looks for news and the tracer | 1.5 | Likewise |
| **All** | **20.5** | **10.5** |

## What changed

### Balance

**The largest loss was no CPU cost, but that the survivors were unequal.** They took 150,000, 123,000 and 106,000 calls a second, and the first held up all writes. There were two causes.

- [A node's extra load](weights.md) came from its busy time. But a node with time to spare takes more turns, so those three were 2.9, 2.6 and 2.5 cores busy. The fullest always seemed the quickest, and was relieved too little.
  I first counted only sockets and steps (5ce7e79f). Its extra still swung from -30,000 to 17,000 across a failure, since every node has the others' accepts to store. Now differences of work are priced by what a call's socket costs, which is all that a detour moves (3ad58941).
- The routes did not name a slot's reserve, which gets a quarter of a lost zone. Clients guessed, and one survivor got another's sockets. Their order now has it (e6eed467). That makes the table longer.

With both, the survivors of three traced runs were within 6% of each other. They forwarded 2,000 to 5,000 cold calls a second each, for 8,000 to 28,000. The two were not timed apart.

### CPU

| Change | By itself |
|---|---|
| Replies leave by a socket that epoll does not watch (3df6e6b3) | With switches, sending took 7.2, 7.7 and 7.3 µs in three nodes without it, and 6.7, 7.1 and 6.9 with. A packet that needs no id from the kernel's shared table saved 0.2 more. The trial got both by other means than the connected socket that was kept |
| No [going wide by load](where-the-time-goes.md#what-was-tried) (3526ed0d), which deletes four thresholds | On four cores, in whole runs: 3.1 and 2.9 cores for 3.4 and 3.1, and steps of 0.8 and 0.7 for 1.05 and 0.9. The median rose by 0.2 to 0.3 ms. With switches, neither was clearly better on three cores, or with a tenth of each core taken |
| A driver's turn grows to the pool's gap; the others look for news each 60 µs, not 30 (dbb318c5) | With switches, in two runs: 0.08 and 0.07 cores less together, at the same mean wait. On four cores 0.05 less, for 0.15 ms |
| [Prefetches in bursts, and a shard for each worker](bursts.md) | An eighth of the steps, in their rig |
| Calls leave admission's line in batches (7eb6675b) | The line and its lock took 6% of an overloaded node, which so lost capacity just as it lacked some. The gain was not timed alone |
| New pages of a slot table are written before they are read (b8fa70f4) | Their faults took 8 ms of a takeover's CPU. Not timed alone |

### The failover

The slowest calls' attempts showed four mistakes. None was timed alone. Together they give the row of the longest wait.

- **The news of a failure waited for the shards.** A reply's hints were made anew only after all owners had been listed, which is slowest in a takeover. A node meanwhile dropped repeats as hasty, not knowing that their first node was away. A change of fitness is now told at once, on the last list (c9cf19fa).
- **A third attempt could go back into the silent zone** (f636cc9b). I mended that only for hot slots. The run on fifteen servers then showed a detour's repeat doing the same (48d3c500).
- **Turns of 12 to 17 ms fed themselves.** A worker made up for any long turn by serving sockets for 10 ms, and an outbox behind a backlog was itself a long turn. The hottest slot's heir so answered its peers late.
  Only a long step counts now, and replies wait in one queue, for tasks of 24 at most (0b368846, 70f7cb10). In two pairs of runs the forwarded calls of the freeze's half second took 8 and 6 ms on average, for 11 and 20.
- **A node that was back took no calls for two seconds**, while the survivors had more to do than ever. It now takes hot calls as soon as it is fit (739c4c72). One second after a thaw survivors had 100,000 calls a second, for 135,000. The price is more forwarding meanwhile.

### Past capacity

[That](bugs/peak-collapses-on-three-cores.md) has its own file.

## What did not help

| Idea | Result |
|---|---|
| `PREFETCHW` for what passes between cores; prefetching all of a batch's calls first | Nothing, with switches |
| Huge pages for all of a survivor's memory | Steps took an eighth less in one run, which is 2.5% of the node, and nothing showed in three profiles. Joining took 1.4 to 3.2 s, with stalls of up to 48 ms |
| One shard, or two, for three or four cores | The same capacity. Two beside a driver apart had short waits, but three and four came close, and spread writes need them |
| A driver that helps with sockets sooner | Replies waited less and steps more, and the mean was no better |
| A short slice from the kernel for the committer's thread | It woke 0.1 to 0.3 ms sooner, and commits over 2 ms were as many |
| A stand-in after 0.6 ms, or stepping others' shards after 0.8, with a tenth of each core taken | Worse in three runs of three |

**Wrong guesses.** I took the collapse for the generator's, but survivors at their capacity collapsed with a generator that was on time. I also let an unanswered attempt lengthen the next call's timer, and a first repeat then left after 76 to 88 ms.

## What stands in the way

- **The kernel and the ciphers take 9 of the 20 µs**, and the rest is flat: no function of ours has over 2%. A third less would halve all of our own code. On the slower hosts three survivors can take 430,000 to 450,000 a second, so no schedule holds 10 ms there.
- **The p99 allows 300 ms of late arrivals.** In two traced runs on a quick host the freeze took 96 and 155 of them, the time away 148 and 178, the thaw 130 and 139, and the rest 96 and 83.
- **A takeover costs three survivors about 130 ms of CPU**, after 20 to 25 ms of silence. The calls that are open at the freeze are answered 55 to 68 ms later, after their first repeat.
- **A thaw costs each survivor about 45 ms of CPU at once**, for greetings, pre-votes and handshakes. Spreading that over half a second is the next thing to try. This figure and the takeover's are rough, since their profile itself slowed the nodes.
- **A growing file begins 25 extents a second**, each in a commit of 1.8 ms for the usual 0.4. To fill them beforehand was not tried.
- **With a tenth of each core taken**, a write needs every shard of all three survivors, and a forwarded one meets each several times. Most late spells began with a step that had lost its CPU.

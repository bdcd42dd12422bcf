# The promises about time

The silence limits here have since become [one failure detector](mechanisms.md#one-failure-detector), and shedding [early refusal](early-refusal.md).

Fault runs at 300,000 commands a second found no wrong answer, but they found late replies, slow refusals, errors in failovers, and a slow disk
that slowed everyone. A traced build logged each long step, each request that left the core late, and each late reply at its client. All figures
are from five nodes and their clients on 14 cores, one run each.

## Late replies

I had blamed long steps in mass takeovers. The trace showed none over 100 ms in a node that was running, and hardly a request that left the core
late. Both causes were in how the front dates the commands that it holds back.

| Storms of seed 474618389 | Commands | Late | Longest, ms |
|---|--:|--:|--:|
| Before (d88fcad) | 24 million | 2,782 | 1,376 |
| A large reply excuses only the time to carry it | 34 million | 1,647 | 1,147 |
| **And a pause in reading counts** | 33 million | 0 | 979 |

One 64 KB reply wiped the dates of all commands behind it, so after an outage they got a second deadline. And one 64 KB write fills a
connection's read-ahead, so the rest waited in the kernel, undated. Asking the kernel how much it holds would date those bytes exactly. But a bulk
load always has megabytes there, and would then be refused after every failover. So only what is read in the 50 ms after a pause is dated back.

At first that went by the longest pause, not their sum, for the sake of bulk loads on slow disks. Seed 66824829 then had none late in one run and 319
in another, behind two pauses in a row. Pauses now add up over 256 KiB of input.

## Slow refusals

| Case | Why it waited | Now |
|---|---|---|
| A node that hears but cannot send | Its peers seemed alive | Frames say "I do not hear you" |
| Two cut-off nodes, joined by one with an old disk | Three links passed for a majority | Only trusted incarnations count, unless all are there |
| A node that does not hold the slot | It had no way to know | Members answer its question with "cut off" |
| A node paused during a partition | Its timers leave pauses out | This one timer counts them |

The flag took three tries. Set from whether the peer counts as heard, it would keep two nodes waiting for each other, so it goes by whether any frame
has come. A knock through a relay then made the muted node hear its peers again. And returning early on such a frame dropped the other flags: in simulator
seeds 888 and 9565 an empty node never answered, and a deaf owner's slots took 400 ms to move where they had taken 290.

On separate machines a node without a copy still took 20 ms for each slot: it asked a dead member first, and then waited for its next tick. A new
connection has 16 commands out at a time, so the rest aged. With both waits gone (c423954), such a node had 20,554 slow refusals against 52,996 on one schedule, but 186,751 on another.

A process that starts inside a partition still waits half a second before it refuses at once. It cannot know better.

## Errors in a failover

- `TRYAGAIN` while a new owner indexes old receipts. Parking the operation at the owner would need every forward to name its connection, and
  holding it in the route would wait for watches. The front knows whether a later command has the same key, so it submits the command again.
- `UNKNOWN` for a write whose id is an hour old, when the second try gets `IDEXPIRED`. The first try cannot have run unless the forwarder was
  suspended for a whole retry window in between, which its own clock need not show. Both replies are errors, so I kept the one that is always true.
- With 3% of packets lost, TCP's 200 ms timeout outlasts the 150 ms of patience. Forwarders gave their requests up each time, though no failover
  followed. They now wait for a successor.

## One slow disk

One node slept for 400 ms before each commit.

| | p99, ms | Longest, ms | Errors |
|---|--:|--:|--:|
| No slow disk | 52 | 76 | 0 |
| Before | 125 | 823 | 1,320 |
| **The first two causes removed** | 52 | 496 | 0 |

1. A large change went to a bare majority, and that always counted the owner and often the slow member. Nodes now flag a slow disk.
2. The commit that piled up behind a slow one got all its carried states in one step of 80 to 195 ms. It now gets them 128 KiB at a time.
3. The timer that recalls the spared members was reset by every confirmed read, so in a busy slot it never fired.

I had guessed only the second.

That was not all. A real disk of 50 operations a second still gave a p99 of 332 ms and 2,560 errors, because some of its commits took over a second.
The node then gave its slots away, and took them back 2 s later, each takeover waiting twice for that disk. It now gets none while it is slower than
the giver (852f910): 55 ms, and no error. Staying unfit until the disk is quick was the other option. But if all disks were slow, no slot could then move at all.

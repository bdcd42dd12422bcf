# Late replies and slow refusals, traced

[The check of a2f9a76](fault-checking.md#the-check-of-a2f9a76) still found both. [timing.md](timing.md) and [cut-off.md](cut-off.md) have the earlier causes.

A throwaway build put a record before each reply, with the times at which the command was read, run, given to the engine, done and sent, and how the node
then saw its peers. The checker logged that for every late command, beside the faults and the long steps of that second. Most runs were on ten crowded CPUs, which
brings the causes out but makes counts vary widely. So each cause is shown by its trace, and by a test that fails without the fix, and not by a count.

## Late replies

| Where the time went | Cause | Now |
|---|---|---|
| Held for up to 1.7 s in a pipeline | A plain command's wait counted only from its connection's last success, for the sake of bulk loads. Each got a new 800 ms, and regrid's own commands waited behind it. | That excuse ends where one of those is behind it, or up to 256 KiB ahead in the same pipeline. |
| 260 ms in the kernel, and then a whole deadline | One write of 64 KB stops the reading, and any success wiped the dates of what lay unread. | Within those 256 KiB, unread input is dated as it arrives. The kernel reports each arrival anyway. |
| Held behind 16 commands | A new connection assumes replies of 1 MiB until it has seen some, and in an outage it sees none. | Writes with ids that cannot return a value do not count. Letting out those without ids too [got bulk loads refused](fault-checking.md#three-faults). |
| Up to 750 ms between the engine's answer and the reply | An only worker gave its sockets 0.5 ms after each step, also when a catch-up made steps take 30 to 100 ms. | After a turn of 5 ms or more, they get as long, up to 10 ms. |
| The node did nothing for 1.7 s | `io_submit` blocks on a frozen file system, and the only worker had called it. | A stand-in takes turns meanwhile. Two runs with many freezes had 1,260 late replies before and 1 after, with different seeds. |
| Not seen, but found by reading | `SCAN` and `WATCH` began their deadline when the commands ahead had ended. So did the commands behind them, or behind `INFO`. | They keep their dates. |

- To treat every connection that has ever sent one of regrid's commands as no bulk load was simpler. But pools hand one connection to both kinds of use.
- To search all held input for such commands would parse every bulk load twice. Only input that has stood for 50 ms is searched.
- To let refusals open the window as small replies do would allow 4,096 reads of 1 MiB when an outage ends. It was not built.
- A node of one core could leave all commits to the committer, at the price that [commits.md](commits.md) measured. The stand-in costs one waking in 10 ms while commits are made.

## Slow refusals

All had one cause. The router asked the failure detector whether peers were *alive*, and that is lenient on purpose, since losing a peer costs takeovers and a catch-up.

| A cut-off node waited because | In the simulator, before |
|---|--:|
| A queue before the cut had earned its peers four times its length in silence | 525 ms |
| For the same reason, the peers of a muted node did not say that they heard nothing | 665 ms |
| A partition elsewhere healed, and let old frames through | 185 ms |
| It woke from a pause to frames from before the cut | 500 ms |
| A new link counted as a sign of life, though only the peer's greeting had come | 205 ms |

A peer is now also *stale* once it has not shown for half a second that it hears this node. A frame counts as of when it should have arrived, by its timestamps. Only refusals go by
that, so no slot moves sooner. All five cases are refused at once, or within 160 ms of waking: after its own pause, a node gives its peers 100 ms and a round trip.

**A wrong first version** took a frame's whole delay off. On a saturated network, reads that failed in a failover then rose from 3,405 to 5,181 of 12,800. With the delay that
a standing queue explains left out, they are 3,405 again.

A process that starts inside a partition still holds requests for its first half second, and the checker still counts those, as *just started*. Keeping the client port shut for that time
would remove them. It was not built: such a process has not yet been without a majority for half a second, and the change would delay every start that finds no peers.

## Figures

`regrid chaos --mode mixed --rate 300000 --callers 4096 --cold 2000000`, with nodes and load on 21 cores of their own, one run each. Each wrote about a million registers, and none had a breach.
Steal is that of all 32 CPUs, over about 90 s. The last column leaves out nodes at fault.

| Build | Seed | Checked | Late | Slow refusals (just started) | Steal, s | Longest, ms |
|---|--:|--:|--:|--:|--:|--:|
| Before (80ced39) | 19004112 | 18.2 million | 10 | 0 | 7.5 | 1,098 |
| Traced, with the first and third cases of slow refusals mended | 19004112 | 17.4 million | 0 | 0 | 2.0 | 885 |
| The same, sharded | 56918639 | 18.4 million | 0 | 330 (330) | 23.9 | 864 |
| Traced, with all five | 102056930 | 17.2 million | 0 | 0 | 4.6 | 889 |
| 8ae0be3, sharded | 142277684 | 16.9 million | 0 | 3,949 (3,949) | 2.6 | 868 |

On crowded CPUs, with one worker a node and 10,000 commands a second, 8ae0be3 had none late with `--previous-binary` (seed 29057224), and **77 with `--own-disks`, sharded** (seed 16306271).
A traced run of that seed had none, so their cause is not established. Earlier traced runs had up to 87 late, behind single steps of 100 to 160 ms: the engine answers at 800 ms,
and such steps use up the rest. The rush was not timed with these changes alone.

## What is left

- A muted node whose peers wake from a pause believes their frames for 200 ms, so the manual still allows for learning late while faults overlap.
- A reply of 16 KiB or more still excuses the commands behind it by 250 ns for each byte, and so a pipeline of large reads can take over a second.

## Faults of the checker

- Its needless `init` named only the running nodes. When a newcomer ran alone amid `kill-all`, that founded a second cluster, as it is meant to, and 47,271 breaches followed (seed 367734090, once in four runs). It now names all nodes.
- A caller made up for its retries by sleeping, also after the run had ended. With 4,096 callers at 10,000 commands a second, that outlasted the 2 minutes for reading back.
- A slow refusal counted as *just started* if the command was sent in a process's first 800 ms. It must now be answered in them. No limit, load or total has changed.

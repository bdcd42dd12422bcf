# Credit for chores

## The problem

Three faults stopped every slot for as long as they were watched: [a failover](bugs/failover-over-a-narrow-link-never-ends.md) over a link of 1 Mbit/s,
[a reboot](bugs/reboot-beside-a-narrow-member-stops-all-slots.md) beside a member with 2, and a power cut behind narrow uplinks.
In each, thousands of slots need a few hundred bytes from each member. That work was paced by ticks and by counts. It filled the link, requests timed out behind it, owners stepped down, and their campaigns kept the link full.

A count that suits such a link would make every other failover take minutes. The pace has to come from the link, and [one hub](links.md) for all shards made that possible.

## The choice

A *chore* is work on a slot that no request awaits: a campaign, a catch-up, a move or a hand-over. It is charged 300 bytes on the link to each member, for four round trips of that link, and starts only if all have credit.
Work that a request awaits is charged, but never waits. The round trips are those of the frames that the link sends anyway, so nothing new is on the wire, and it works beside release 5.

| Rule | Why |
|---|---|
| The first window is 128 KB/s for a round trip and 30 ms | At 200 kbit/s it drains in 160 ms, well inside a request's second. |
| It grows by half of each charge that presses on it, while a round trip has under 15 ms of queue | A wide link reaches 100 KB within 50 ms. |
| It halves if *every* recent round trip had 50 ms of queue | A peer that waits for a CPU has long trips too, but not only those. |
| Each shard has an equal part | Otherwise the first to step takes all. |
| A suspect member counts only if there is no majority without it | See below. |

## What failed

| Tried | Result |
|---|---|
| Release a charge when the peer has read the chore's first frame | 128 chores at once: that frame is the smallest part. |
| Take the queue from the least round trip ever seen | When a path grew longer, the window stayed at its least, and moves took 31 s. It uses the path's present base. |
| Leave a campaign without credit at the head of the queue, with a smaller first window | After the power cut, 13,014 slots served after 90 s. With both changed, all did after 35. |
| Ask only members that are heard | The thin link's peer is suspect after 20 ms, which is just when it matters. Its window was no longer asked, and 34 KB went onto it. |
| Ask all that are alive | A node with a narrow uplink held up the takeovers of its own slots: 32 of 1,024 were left after 2 s. |

I took the fourth for another mistake, a charge that ends before a catch-up's header is sent, and built a count of pending chores. It changed nothing. One line of output for each charge then showed that the thin link got none.

## Figures

| Case | Without | With |
|---|---|---|
| Simulator: 900 slots, a failover over 200 kbit/s | Requests fail | None fails |
| The same on wide links of 60 ms, until all slots have an owner | 320 ms | 580 ms |
| Five nodes under load on three cores, beside six busy loops: from a kill until all slots have an owner | 1.2 s, 1.7 s | 1.2 s, 1.3 s |
| Real nodes, a failover over 1 Mbit/s | Down for the 50 s watched | Ends. No error in the last run; 5 to 8 with earlier rules |
| A reboot beside 2 Mbit/s | Down for the 120 s watched | Whole within 10 s, with 4 `UNKNOWN` among 2,769 writes |
| A power cut behind narrow uplinks | Did not end | Whole after 35 s |

The last three are one run each.

## Left

The older limits are still there: campaigns for each tick, catch-ups and moves under way. They bound a node's own work, which credit does not see. A link that carries chores for many disks' worth of slots, as in a large fleet's joins, was not measured.

Credit hid the loss of four heuristics and one planted mistake from their stories. Two stories now also run with one shard, one has three times the slots, and the pace of idle slots has a test of its own.
That is a hint that some of those rules could go.

[crews.md](crews.md) has the limits that went since, and two more rules for the window.

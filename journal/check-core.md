# A check of polls, crews, lanes and the bench

By a model that wrote none of the code, in one hour, on seven cores of a busy machine.

## The promises

Those of [guarantees.md](../docs/guarantees.md): each register is linearizable, nothing acknowledged is lost, a write with an id runs at most once, a connection keeps its order for each key, and a node that is cut off refuses.
Beside those, a sound majority serves, a watch hears of a change, load alone unseats no owner, and a cluster of ed15fc2 upgrades one node at a time and can go back.

## What was found

No run gave a wrong answer, a crash or a race.

| Find | State |
|---|---|
| [A node outside a slot asks its late former owner](bugs/stranger-asks-a-late-former-owner.md), as in ed15fc2 | Mended |
| A node that was late three times in a minute stayed benched for 80 s after it was sound, and `status --wait 60s` failed. A script that waits for health must allow for that. | [By design](late-owners.md) |

**Ordinary faults do not test polls.** A build whose hub always answers with a count of zero passed 168,000 reads under pauses and flapping links. An owner that wakes hears of its successor at once, or has a write rejected.
It took this: read some keys at their owner and write none, cut what two members send to it, pause it for about 100 ms, write those keys through one of the two, and read at the owner as it wakes.
Seven such faults gave that build 3,451 stale reads, and the real one none. `regrid chaos` now has it, as `unaware-owner`.

The records missed [a batch that got no answer](lane.md) if one shard had only a stub of it, which the lane's author found. They do not judge waits of under a second.

## Records of real nodes

Five nodes, each in a network namespace, under the [recording checker](fault-checking.md), with one more workload: reads of 48 hot keys through every node, against the highest version that any reply had shown, with values of up to 300 KB that vouch for themselves, and waits of 12 s on idle keys.
Each start drew 1, 2, 4 or 16 workers, or some of those. In the runs marked †, the pool filled each buffer that it was given with a pattern, and stopped the process if one was given twice or written afterwards.

| Run | Faults | Millions of commands |
|---|---|--:|
| The checker's own workloads | Kills, pauses, one-way cuts, bridges, a reboot, empty and old disks | 2.5 |
| A budget of 400 MiB † | Pauses, flapping links, members that restart while they are reached through a relay | 1.1 |
| Owners that wake without news † | As above | 0.4 |
| Disks that lose what was not synced, twice † | Reboots of three and of all, two hidden old disks, members that restart while the owner is paused | 3.7 |
| Disks of 80 MB † | Kills of some and of all | 0.2 |
| Three replicas † | Two nodes join, leave and join; kills, pauses, cuts | 1.4 |
| Late nodes | One, two and three at once; each in turn; the death of the others while they are benched | 0.8 |
| Two nodes down or badly linked † | The other three must serve | 0.3 |
| From ed15fc2, sharded or not, three times † | Going back, a new one-core node, late nodes, an empty disk; two were finished, one while links flapped | 3.9 |
| `-race`, twice †, wide for over 100 s | Kills, pauses, relays | 0.1 |
| Four more on later builds, up to 2cea7abe † | Most of the above, with moves and an upgrade | 4.9 |
| `regrid chaos`: five nodes; seven with TLS and disks of their own †; eight with `-race` †; from ed15fc2 † | 218, 58, 34 and 67 faults | 3.4 |

A sound majority served all of over 130,000 writes that it had to. Of some 9,000 waits that lasted over 1.2 s, none ended more than 6 s after a change, or 20 s with `-race`.

Five nodes with a core each were saturated for 8 s each by one hot script, counter, sorted set, hash tag and value of 1 MB. None was benched, and one slot changed its owner. With one hot register, no data directory passed 72 MB.

## The simulator

29,000 fresh seeds passed: 3,000 from 7100000, 10,000 from 7200000, 8,000 from 7300000, and 4,000 each from 7400000 and 7500000. Seeds 7205109 and 7402144 take minutes: their links keep breaking, and 200 slots campaign anew each time.

A story outside the project harmed a random minority of 3 to 9 nodes four times over, by CPU, loss, delay, narrow links, cuts, stalled disks or kills. From 5 s after each harm, the rest had to answer every request.
Without narrow links and cuts, 8 seeds of 70 had errors, and with narrow links alone 5 of 70. The first kind [was traced later](bugs/late-minority-fails-the-majority.md).
The worst had 60 errors in 300 requests and no takeover: one node of five read 400 ms late, another had a fifth of a CPU, and the cluster had been idle.
The simulator has no rule for far nodes. Of three real ones, a node 380 to 440 ms away had lost its slots after 14 s, and no write failed from then on. The time before that was not measured.

## The arguments

| Doubt | Why it holds |
|---|---|
| A member restarts, and its count begins again | The link's end begins a new era first. A relay changes nothing, since a frame is valid only between two runs. |
| It raises a promise in another shard while the hub answers | The count rises before the promise does. One that was counted before the era began is in place when that shard sees the confirm. |
| It drops the slot | It keeps its promise, and a drop under a higher epoch raises that. |
| A member on an old disk matches | It has a new incarnation, and so no grant to quote. |
| A member matches, and then goes back to an old disk | For a rival to count it under the same epoch, a header must name it first, or every member must take part. The first changes a digest in the quorum, and the second includes the candidate. |

## Not tested

More than eight real nodes; 16 real cores; wrong clocks; hashes, sets and lists under faults; and narrow links between real nodes, beyond those of `regrid chaos`.

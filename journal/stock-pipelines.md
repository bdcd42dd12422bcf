# Winning back the speed of stock pipelines

## The problem

Two fixes slowed them: [a write waits for earlier reads](bugs/stock-client-deletes-unread-keys.md), and [a reply that cannot be had again needs 1 MiB of room](bugs/node-drops-what-a-pop-has-taken.md). The bench also [loaded its registers at half the speed](cost-of-fixes.md#the-fixes-after-release-8).

Nodes and load shared three cores of a machine whose speed swung by up to twice. The builds took turns. One connection sent pipelines of 1,000 for a second, and no command failed. The figures are thousands a second.

| Pipeline | Nodes | Release 8 | fd9a1294 | Now |
|---|---|---|---|---|
| `REG.SET` without ids | 3 of 4 GiB | 140, 198, 215 | 140, 110, 114 | 177, 210, 196 |
| `GET` and `SET` of each key | | 225, 240, 196 | 219, 167, 165 | 139, 162, 177 |
| The same within one hash tag | | 280, 253, 270 | 3.4, 2.8, 2.5 | 159, 193, 188 |
| The same, at random among 100 keys | | 279, 238, 266 | 3.3, 2.9, 2.4 | 26, 26, 28 |
| **The same of one key** | | 405, 349, 353 | 3.3, 2.8, 2.3 | 2.1, 3.1, 3.0 |
| **`GET` and `DEL` within one hash tag** | | 534, 472, 515 | 6.2, 5.5, 4.6 | 4.3, 5.7, 5.5 |
| A script on many keys | | 206, 201, 196 | 123, 113, 122 | 127, 144, 139 |
| **The same** | 3 of 256 MiB | 205, 202, 198 | 14, 15, 16 | 18, 15, 18 |
| A script on one key | 1 of 256 MiB | 331, 334, 419 | 45, 51, 36 | 199, 159, 136 |
| The same from 20 connections | | 799, 885, 713 | 47, 50, 51 | 118, 100, 110 |
| Pushes and pops in turn | | 501, 624, 517 | 89, 103, 88 | 331, 281, 292 |

The bench's `spread`, `hot` and `transfers` write with ids, and showed no difference beyond that swing.

## Each change

| Change | Its own gain |
|---|---|
| `REG.SET`, `REG.PATCH` and `REG.DEL` set no room aside. They were missing from the list of roles, and so counted as scripts. The bench preloads by `REG.SET` without ids, so a node ran one for each MiB of its room. | At a node of 256 MiB, from 33 to 43 thousand a second to 275 to 320. A million registers at three nodes of 1 GiB took 8, 7 and 8 s, and now 7, 6 and 7, beside release 8's 7, 5 and 6. There the cores were the limit. |
| No keys are indexed while all commands that tell are alike. A script's digest comes from parsing. | On `REG.SET`s and scripts, starting and ending calls took 13.4, 13.1 and 12.5% of the node, and then 2.9, 3.1 and 3.2%. |
| A read passes a write that waits for another key. Writes keep their order in a slot, and nothing passes what may end a lease, which is the owner's own rule. | The rows on hash tags with `SET`. |
| A waiting command counts the lines in which it is behind, and searches none. | Pairs at one node: 394, 285 and 362 before, and 467, 480 and 399 after. Within a tag: 553, 417 and 298, and then 539, 635 and 527. |
| The engine shows the front a local write's reply as soon as it has run, which frees the rest of its MiB before the commit. Such a write has no id, so it never runs again. | The last three rows. |
| A connection's TLS state and keys are prefetched. `crypto/tls` hides them, so reflection finds them once. | At 20,000 lone calls a second on 8,000 connections, the node's own code for serving sockets took 0.75, 0.70 and 0.71 of the time of its reads and sends, and then 0.59, 0.56 and 0.58. That is about 3% of the node, too little to show in its whole CPU here. |

## What stands in the way

**Pairs on one key take a commit each, whoever owns it.** The second read sees the first write, so it cannot be answered before that commit. If the second write has left by then, an outage can fail the read and leave that write to take effect.
A chain in the engine, or a transaction made of the pairs, stops only the refusals that come before the write runs. The packages survive the other case since the read has a receipt, for which a stock client cannot ask. So neither was built.
A read behind the connection's own plain `SET` would mostly lose only what the client has sent. To exempt it would weaken the documented rule, and do nothing for hashes or lists.

**A `DEL` holds up its slot's reads.** It may break a lease, and only the owner knows whether a later read's key is bound to that.

**A forwarded script or pop holds its MiB for a round trip.** The owner would have to bound the reply, or tell its size early, and both take a new field between nodes. A cluster client avoids that.

**A lone call is mostly the kernel's.** Its send takes 26% of the node on loopback, and all of the front, the parser and TLS about 16%. A third of that still waits in prefetches.

## Wrong guesses

- The fixes were thought to cost a lone call something. Neither likeness, lines nor `endsSoon` shows in the peak's profile: lines exist only behind another command, and only `EXPIREAT` reads the clock. So `internal/resp` and those were left alone.
- The preload's first runs here, at nodes with much memory, showed no loss. The limit on room binds only where the cores do not.
- To let a read pass only at its arrival, with one line for each slot, would have given a commit for each pair again as soon as keys repeat. So each key has a line.

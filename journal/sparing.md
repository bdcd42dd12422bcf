# What clients that do not route cost, and sparing turns

## Where the cost is

Spread writes from 8,192 callers, on 80 nodes that share 32 cores (1ef87634 and its child, one run of 4 s each, with 2 to 5% of steal):

| Clients | Writes a second | CPU µs each | Packets each |
|---|--:|--:|--:|
| Go to owners | 382,000 | 63 | 1.6 |
| Keep to one node | 150,000 | 173 | 5.8 |
| The same, with one worker a node | 120,000 | 216 | 5.9 |

In the second row, system calls were 42% of the profile, and sending alone 26%. Running the writes was 3%. So forwarding itself is cheap. What is dear is frames with a request or two in them.

**The roofline.** Let C requests be under way, each of H hops, on E directed links. If every link carries a frame for each hop's time, a request costs H × E / C frames, however long that time is.
Here that is 9 × 1,440 / 8,192 = 1.6, against 0.4 for routed clients. But a node that got a CPU took several short turns in a row, and wrote to its links in each, while its peers waited for a CPU and could read none of it.

## Options

Sixteen nodes on three shared cores, with 1,600 callers that do not route. Each figure is one run, in thousands of writes a second.

| Option | Result |
|---|---|
| As it was | 18.6, 16.9, 18.3; with one worker 17.8, 16.5, 18.0 |
| A frame only every 4 or 8 ms, to nodes that share no slot | 19.5; 18.3 |
| The same on all links | 19.1; 16.5 |
| One worker, which takes a turn only every 2, 4 or 6 ms | 27.2; 31.5; 34.2 |
| That gap grows while half of the wakings are late by 0.25 ms and a quarter of the gap | 21.9 |
| While half are late by 0.25 ms | 29.0 |
| **While a third are** | **30.8** |
| While a fifth are | 30.1 |
| Enter through any neighbour of the owner, in place of the square's corner | Not built. A node would have 16 links in place of 18. |

**Pacing the links was the wrong guess.** Nodes still woke and stepped for each arrival, so the CPUs stayed full, and each hop still waited for one.

## The rule

A fixed gap would add 6 ms to every hop on machines that have CPUs to spare. A node's own load says nothing either, since a starved node of sixteen workers looks idle. So it measures how late it wakes from a sleep.

- It looks only after steps that had mail for six links or more. So a cluster of five or six never does, and one caller seldom makes it.
- It begins only when most naps are late. A neighbour's bursts make few of them late.
- It stops by itself when turns have little mail, or more work than one worker can do in them.
- If the one worker blocks on the disk, the others start again within about 15 ms. At first one of the others was to look for that. The test showed that they may all be asleep in the kernel, and never learn of the spell.

As built, in turn with its parent, whose driver had meanwhile improved, those sixteen nodes did 35.3, 35.9 and 30.2 against 25.8, 23.9 and 21.3. The p99 was 81, 73 and 151 ms against 134, 136 and 164.

Routed clients on those nodes did 47.9 without it and 52.4 with it. On eight nodes, 32 callers did 3.8 and 5.3, and 400 did 19.7 and 20.2. The runs without it had 1 to 3% of steal, so these show only that it does no great harm.

## At full size it is no gain in rate

The aim was twice ed15fc2's rate on 80 nodes for clients that do not route, and 1.5 times for those that do. Both are **missed**. Three runs of 4 s each, in turn, with up to 2.4% of steal:

| | ed15fc2: thousands a second | CPU µs each | 2e7f36f2: thousands a second | CPU µs each |
|---|---|---|---|---|
| Keep to one node | 186, 195, 197 | 140, 135, 133 | 176, 175, 182 | 124, 124, 120 |
| Go to owners | 499, 509, 486 | 48, 47, 49 | 473, 486, 511 | 44, 43, 41 |

That build has many other changes, and sparing turns were not timed alone there. The nodes now use 22 cores where they used 26, so the gaps are probably too long or too uneven.
Replies on a connection come in order, so each waits for the slowest of many paths. Next, try fixed gaps of 1 to 3 ms at this size, and then turns on a common beat.

## The forwarder's cache misses

On five nodes frames are full, and the engine's own work shows. A forwarder prefetched its own copy of each request's slot and register, which it never uses. It then missed the cache on the request and its route when the reply came.
Now it prefetches just those. In profiles of `bench zones` on three shared cores, taking and ending the requests of an `MGET` of 5,000 keys, with all prefetching, fell from 10.3, 10.1 and 10.8 ms of CPU to 7.0, 6.5 and 6.3.

## Taken out

The same build on those 80 nodes, with clients that keep to one node, in turn and without steal: **182, 185 and 190 thousand with sparing turns, and 195, 211 and 215 without.**
So the rule gains only where five nodes share a core, and loses where it was meant to gain. It is in aff86f2c, and was removed in 29a88d3d.

# Fan-in

## The problem

Any node serves any key, so with clients that do not route, every node forwards to every owner. One register through 180 nodes made
its owner send 35,000 frames a second on 179 links, for a p99 of 221 ms against 6.8 ms straight to the owner. Through 1,020 nodes it
had 1,019 links, and failed at 50,000 a second. Each change of owner then cost a thousand new connections.

## Options

| Option | Verdict |
|---|---|
| One frame of forwards in flight on each link | Not kept. With 1,000 nodes a link has a request every 5 ms, so halving the packets costs 10 ms, and the links stay. |
| A relay that takes requests as its own | Not built. A write stuck at a relay could land behind its own resending, and a lost one would let the next overtake it. Fences and chains for each slot would fix that, but a lost reply needs end-to-end numbers anyway, and those make a link. |
| The crowded owner names relays | Not built. It helps one hot register, but with spread keys each node would still dial all the others. |
| **Whole frames through a tunnel, on a square of nodes** (19c11e4) | Routing, resending and failure detection did not change, and the simulator runs all of it. |

A relay alone saves no packets: if it is idle it steps once for each request, and the owner gets as many frames as before on fewer
links. The saving comes from the owner asking for a frame only every 2 ms. That rule at first counted frames alone, and so slowed
two nodes that forwarded 10,000 a second each (p99 3.6 to 10 ms). It now needs eight links too.

With 100 nodes on four cores of one machine and 20,000 a second through all of them, the owner went from 99 links and 166,000 frames
to 23 and 74,000. [scale.md](scale.md#one-register-through-all-nodes) has the figures from separate machines.

## What it costs

- A forward takes one more hop each way in a cluster of over 64 nodes.
- A relay is one more node whose failure gives `UNKNOWN` to a write without an id. Rows follow hosts and zones, so that a node and
  its relay tend to fail together.

## What came free

A tunnel is an ordinary link to the rest of the core, so two members that cannot reach each other use one too. Before, requests through
such a member failed for as long as the partition lasted. The first version waited for the silent link to end, which takes two
seconds. On separate machines, two pairs of nodes that could reach only a fifth gave 22,500 errors that way. Neighbours that are silent to
each other now knock at once, and hang the old link up when the knock is answered.

I first ended a tunnel whenever its relay's link closed. But idle links close all the time, and the far end would have learned of it
only by losing a write. A tunnel now outlives its links, and is opened afresh by whoever uses it after five idle seconds.

At first a relay said nothing when one of its links broke. Simulator seed 1148235 then lost a packet that nobody was waiting for, and the
gap made the next write `UNKNOWN` a second later, on a sound network. Relays now report a break, which also brings news of a killed owner
at once.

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

## The hot slot that stayed down

After a power cut under load, the members of hot slots among 1,000 nodes stayed unreachable until the load ended. A forwarder gave the corners 150 ms,
and then dialled the member and had its neighbours dial too. So the bound of 62 links ended just when it was needed: the busiest machine held up to
10,000 connections, whose handshakes timed out and were made again. A busy owner was enough to start it.

One machine shows it with 100 nodes in network namespaces of 1,500 packets a second each. One register takes 2,000 adds a second through all of them, all
are killed, and its five members return last.

| Option | Result |
|---|---|
| 8df9e75 | Down to the end, with 100 connections at a member and its queue full |
| Fewer dials, and rests | Still down among 1,000 nodes |
| Keep to the corners | Serves in 1 to 4 s, but an owner that is cut off from both corners is out of reach |
| The same, but search once a lap if a member vouches for the owner | Rides the partition out, and brings the storm back in six runs of nine |
| Dial some other node of the owner's row | Not built. When a zone is lost every node has 330 owners to look for, so it would need a budget of its own. |
| Forward the request to another member | Not built, for the reasons against a relay that takes requests as its own |
| **Never dial out of line, and nest a tunnel in the one to another member** | Serves after 1 s, with 24 to 36 connections. A partition costs 280 ms in the simulator. |

The first three rows after the release come from a model-written study. The last passed twice on CPUs of its own. A first run, at a load average of 130, served after 1 s but did not hold the load.
Its bound holds by construction: a node dials only its row, its column and
its slots' members. The member that names the owner has just shown that it hears it, and already has links to both ends. No message is new. A node of
the previous release drops a nested packet, so during an upgrade such a partition is ridden out only through upgraded members.

Links were half of it. The other half was questions: every forwarder asked five members every 15 ms, and kept heartbeats with them while it refused requests.

- A member now keeps a question that it cannot answer, and answers when it learns the owner. So questions can slow to one in 50 ms, and the news still comes sooner.
- In a large cluster a failed search rests, for up to 2.5 ms times the number of nodes, between rounds of 150 ms. The price: after an outage a node that does not hold the
  slot may refuse for up to 3.75 s among 1,000. Clients that route by slot do not meet that.

`sim/crowds_test.go` has the stories. [scale.md](scale.md#a-thousand-nodes-again) has the run on 250 machines.

**What went wrong on the way.**

- At first only a request made a node ask, so with ten requests a second a round opened its tunnels and ended before any question was sent. A round now runs on ticks.
- Then requests were refused during rounds too, so one that came alone was refused although the slot had recovered. They now await the round.
- The partition's story took 380 ms with most seeds and 710 with a third. I blamed the back-off of knocks. A trace showed two knocks crossing, and a copy of the loser,
  which had come through a slower relay, reopening the tunnel that both ends had given up. That fault was in the release too.

### What else a thousand nodes do to one

| Call | Bound |
|---|---|
| Dials and handshakes of links | Row, column and fellow members |
| Knocks at a dead node | They end at its 60 corners, each of which has one dial under way |
| Questions for an owner; watches that fail and try again | About 60 askers at a time once the search has failed; all of them for the first half second |
| Pre-votes and catch-ups | Fellow members and the placement's nodes |
| Brisk heartbeats | **Was a fault**: see [scale.md](scale.md#a-thousand-nodes-again) |
| A new map, which every node fetches | **Was a loop**: see there too |
| Reports to the steward, questions about stand-ins, surveys for permits | Once a lap from each node, so 100 a second |
| Reports of hot slots | Once a second from each node with a slot above 200 operations a second. Only the load bounds these. |
| `status` | One node calls all others. Asked every second for a minute, a node on a shared core reported its own disk as slow. Open. |

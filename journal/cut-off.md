# Cut-off nodes and partial partitions

The manual had three exceptions to its timing promises; [fault-checking.md](fault-checking.md) has their evidence. Each cause below was first
reproduced on the new engine, by a story in `sim/timing_test.go` that failed.

## A node without copies refused slowly

It learnt slot by slot that the members had no majority, and two such nodes waited 800 ms for each other.

| Option | Why not |
|---|---|
| A node without a copy says that the slot is cut off | Tried before and reverted: a newcomer has no copy of slots that are well. |
| One word for all slots with the same members | Two nodes without copies still have no word to give. |
| A node says that none of its routes is usable | Two cut-off nodes keep stale routes to each other. |
| **Frames say "I own a slot", and "for half a second I have been in touch with no one who does"** | Chosen. A newcomer hears the owners that are about to fill it. |

The half second runs only while a node needs peers, or an idle newcomer would count as adrift. That alone failed the story: of two cut-off nodes, the one without clients
needed no one. Being listened to now counts too. A request for a slot never asked about went from 800 ms to under 1 ms.

Two storms of empty disks, truncations, cuts, kills and pauses (seed 928498998, at 15,000 and 8,000 commands a second) had 109,000 commands at cut-off nodes. Of those,
506 waited at a process in its first half second, and 26 others took 0.2 to 0.6 s. In the second run, those sampled were at a muted node that had just woken from a pause, while a peer was paused too. A mute node learns
its state only from its peers. A story with one pause and one cut did not reproduce it, so that limit stayed in the manual. [late-replies.md](late-replies.md#slow-refusals) has the causes.

## A partial partition among 70 nodes

- A silent direct link was replaced only between neighbours. A forwarder in the owner's row waited for TCP to give up.
- After the two corners, one neighbour was tried every 400 ms. Now all are tried at once after 150 ms, for the first four knocks only, since a dead peer is the likelier case.
- A node knocked while its old tunnel was overdue but not yet closed, and then turned the welcome down. That showed only once the first two were mended.

With an owner cut off from two thirds of the non-members, reads failed after 800 ms, and now all succeed within 500 ms. This was checked in the simulator only.

## A frozen owner, seen from a non-member

Members suspected it after 50 ms, and a forwarder after 200. Its heartbeats come every 50 ms once they are asked for, so a forwarder now suspects it after
50 ms more than a member would. That only makes it ask for a successor. In the simulator, with 2 ms round trips, the longest read went from over 217 ms to under 150.

Among 200 nodes on 15 cores, with 2,000 writes a second through one node, a frozen zone cost 373 ms at most and no error. After a power cut from which two nodes never
returned, all slots served 6 s after the start. **On crowded cores the same cluster never became healthy:** nodes kept suspecting each other, and handing slots back.

## Late replies

Nine faults of `reboot-all`, eight of them with the seed that had shown 367 late replies (474618389), showed none, and nor did the two storms. Packet loss and pipelines of large values
were not run again. Those waits were timed by the client, and the promise is now stated as the node can keep it: from when it reads the command.

## One signal for "no majority"

There were two: a member's `CutOff` answer for one slot, and the flag that a node is adrift. Only the flag can let a node without copies refuse a slot that it has
never asked about, so the message went. A member that is in touch with the owner names it within a round trip, so its silence says as much. If most members are out of reach or
adrift, a node waits 30 ms for the others and then refuses. If they are all reachable and still name no one, as when a slot awaits an operator, a node that does not hold it
refuses after 800 ms, where it used to take one round trip, and then at once for as long as requests keep coming.

A first version took any frame as a sign that a node was needed. A relay then counted as adrift, and refused requests for healthy slots; seed 994 found that.

The search for a way round a partial partition that is described above has been replaced: see [fan-in.md](fan-in.md#the-hot-slot-that-stayed-down).

# Among a thousand nodes, one is always down

Every call to all nodes was read for what it does without one.

| | Without a node |
|---|---|
| `upgrade finish` | Refused. **Now it goes on.** |
| A member's own permit | Waited. **Now it does without those whose slots were rebuilt.** |
| The survey of room, joins, removals, repair | They need only the owners and the receivers. A receiver that stays dead is taken out after `--repair-after`. |
| Exports, scans and counts | They go by slots. |
| `status` | It answers, but is not healthy until the node's slots have been rebuilt. `/readyz` goes by a node's own slots. |
| `configure` | The window does without. A growth [asks for the operator's word](replicas.md). |
| A safer `resume --automatic` | It [must wait](bugs/strict-unknown-to-absent-nodes.md): the absent node goes by its own disk, and cannot tell that anything has changed. It names the node, and `--lost`. |
| `recover`, a `resume` from copies, the start of a cluster from before protocol 5 | They wait, and name the node. None is routine. |

`TestRoutineWorkGoesOnBesideADeadNode` tries a count, an export, a join and a removal.

## The finish

An absent node may run the previous release, now or after its next start. New links need equal versions, but a link outlasts the finish. So an old node could store states that it cannot read, and then serve them. It need not even
have a link with a node that knows of the finish: one that has yet to hear passes them on.

| Option | Verdict |
|---|---|
| Do without only nodes that are out | As safe as a removal. But the operator would have to find ten minutes in which no node has died, and five nodes with five replicas could never do without one. |
| End every link on hearing of the finish | No state at all. But each node would suspect all its peers at once, and catch up in every slot. |
| Have a node that cannot go back say 6 in its handshakes | A finish that is cut short would split the cluster. |
| **The first step carries the list of the absent, and nodes store it and end their links with those** | Chosen. With nobody absent, nothing changes. The others were only argued. |

That left a gap, which one more call closes. It says that all the present have stored the list. An absent node of the new release may be linked with an absent one of the old, and then hear of the finish.
So a node that has not had this call ends all its old links.

A node that runs, but cannot store the first step, still stops the finish. Stopping it makes it absent.

### A finish that is cut short

The first step did two things: it ended the way back, which can fail, and it shut the absent out, which costs a majority its slack. If the coordinator then died, [two of five nodes refused the two that they needed](check-fleet.md).

| Option | Verdict |
|---|---|
| Let the absent in again after a while | A node cannot tell that the version has not risen elsewhere. |
| Any node repeats the whole command | It can fail for good: a disk is full, or the map's slot needs the absent. And a coordinator that was cut off would finish long after the operator had taken nodes back. |
| **Two steps, and a rise that goes past the map's register** | Chosen. The first shuts nobody out. After it no present node can go back, so any that gets the second may go on alone. It leaves out whoever does not confirm. The others were only argued. |

The list now names the present, so a node that joins meanwhile is shut out too, and nothing need be checked in the register. The raised map keeps its number, and is newer only by its version.
With the next number it would have tied with an edit that it had not heard of, and won by its hash half the time.

## The permit

The [two histories](bugs/permit-waits-for-every-node.md) hold for any one silent node, so no count of answers is enough. For five replicas:

| One history | Another |
|---|---|
| A slot of n1 to n5 loses power. n1 comes back empty. n6, which is no member, stays down. | The slot had moved from n1 to n6, while n4 and n5 were cut off, and took a write. n2 and n3 come back on snapshots from before that, n1 empty, and n6 stays down. |

The answers are the same, and on the right only n6 has the write. That the map gives n6 no slots is not enough either, since the slot may not have left it yet.

But the steward already finds out when a leaving node is a member of no slot, and then forgets it. It now notes the same of a node that is out, as *vacated*. Such a node is as one that has yet to join: it gets slots only by a later map, and
an answer with a later map voids the survey. That covers the nodes that are always down. One that has died in the power cut itself has slots of its own, which need the operator anyway. Status now names it.

The search vacates nodes in the world "a permit", and once went through 32 million states with two moves. It catches a vacated node that excuses others.

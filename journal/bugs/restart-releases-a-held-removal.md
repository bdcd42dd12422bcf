# A leaving node's restart filled the others

**Found by** [a check of room](../check-room.md), by a model. The others went from 75 to 90%.

**Cause.** Any unreachable node that was not active counted as gone, so its slots lacked a copy.

**Fix.** A leaving node is expected back for `--repair-after`, like any other. The script stays at 76%.

**Tests.** `TestALeavingNodeThatIsAwayIsExpectedBack` failed before. `TestALeavingNodeThatStaysAwayIsGivenUp` holds the other side.

**Cost.** The removal of a dead node that does not fit waits that long for its partial repair, unless it is `--lost`. A new steward counts anew.

**Two related faults were left open.** These ways were argued, and none was built.

| Fault | Idea | Trouble |
|---|---|---|
| A release is never taken back. That has [since been mended](moves-outlive-their-room.md). | Hold the slots again | The map has by then forgotten their layout. |
| | Release a tenth of a node's limit at a time | Every large move becomes a partial one, so that ordinary joins would meet the next row. |
| The oldest of nine holds ends. Its slots [stop short of filling a node](moves-outlive-their-room.md#the-moves-that-the-steward-does-not-see). | Refuse the ninth change | That may be the repair, or the join that brings the room. |
| | Merge two holds | A layout has one group for each node, so that needs a new format. [That was wrong](ninth-hold-ends-the-first.md). |

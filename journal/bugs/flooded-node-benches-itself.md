# A flood at a sound node's port made it give up its slots

[A tester found it](../check-fleet.md), before it was released.

**How it showed.** Three nodes carried 15,000 writes a second. Eight connections to one of them pipelined reads of a key that another owned. It served 180,000 a second and refused 500,000.
Within 2 s it had benched itself, which spared it only 5,000 operations a second.

**Cause.** A node that refuses stands aside if it does little more than another member. Each node's work was taken to be the larger of its clients' calls and the operations that it runs as owner.
The flood's calls here were as many operations at the key's owner, where they come in batches and cost far less. So that owner seemed to do as much, with time to spare.
The unit test had a flood through one node, but left the others' loads as they were.

**Fix.** Calls are compared with calls, and operations with operations. With 32 flooding connections, three runs of three benched the node before, and none of three after. The case is in `TestANodeIsWeakOnlyIfOthersWouldDoBetter`.

## One of three equal nodes

The same tester saw one of three nodes that shared a core bench itself, in two runs of nine. With the fix above it still did, in one run of five.

**Cause**, by reading. A node that refuses reports itself as fully busy, so that it is given no hot slots, and the rule never looked at how busy it really was.
Under a deep pipeline any of the three may be the one that refuses. A node also passes on the refusals of the owners that it forwards to.

**Fix.** It stands aside only if the others, with its work added, would be less busy than its own workers are. That case is in the same test.

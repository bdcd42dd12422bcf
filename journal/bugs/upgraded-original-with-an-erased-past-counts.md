# An upgraded original counted if an earlier release had started on it

**Found by** a tester, which was a model, in [the fix for upgraded candidates](upgrade-names-an-original-too-soon.md).

**How it showed.** A node of release 3 moves by a copy, and its old machine reboots and starts the old binary once. All nodes are upgraded, with no finish. After a power cut the original starts on the new release, and plain `resume` lost every write that the copy had saved with another.

**Cause.** That start drew an incarnation and erased the disk's past, so nothing showed that the header named a copy.

**Fix, cost and tests.** Those of [an original that is named too soon](old-node-names-an-original-too-soon.md): until the finish it is in doubt. The tester's script is refused.

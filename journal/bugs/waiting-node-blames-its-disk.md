# A node that waits for an old cluster blames its disk

**Found by** a tester, which was a model. One node of a cluster of release 4 was restarted on this release. It served nothing, [as it should](../dropping-protocols.md). But within a second the status said
that its disk was slow or stalled, and advised replacing it. `regrid_disk_wait_seconds` rose for as long as the node waited.

**Cause.** Such a node holds its first commit back until all nodes run this release, and that wait is not timed. But the engine first offers the commit to the asynchronous writer, which started the clock before the store declined.
The test of this story had no lease or expiry, so its node had nothing to commit.

**Fix.** That path leaves an old file alone before it starts the clock. A node of release 4 still notes that it gives such a node no slots "while the disk is slow", since it has no other words for that.

**Test.** `TestANodeThatIsUpgradedBesideProtocol3Or4SaysSoAndCanGoBack`.

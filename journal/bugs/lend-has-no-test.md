# The loan of room to the identity file had no test

**A lead**, by a tester's reading (a model). **No bug.** `Store.Lend` had a test on the fake disk, but its use at a node's start had none.
`TestAFullDiskLendsRoomToTheIdentityFile` fills a real tmpfs under an identity file that has no room, as release 4 wrote them. It fails with the loan taken out.

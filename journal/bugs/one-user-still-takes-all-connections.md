# One user's TLS buffers take all the memory for connections

**This is open**, and no fix was tried. **Found by** a tester, which was a model.

**How it showed.** On a node of 256 MiB, 2,133 connections that had each sent 16 KB shut out a user who had none.

**Cause.** [A user's share](one-user-takes-what-is-shared.md) is worked out at 6 KiB a connection, while the node's limit also counts buffers of up to 54 KiB.

**Test.** `test/known/bugs/one-user-still-takes-all-connections.sh`.

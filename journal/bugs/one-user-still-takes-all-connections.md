# One user's TLS buffers take all the memory for connections

**Found by** a tester, which was a model.

**How it showed.** On a node of 256 MiB, 2,133 connections that had each sent 16 KB shut out a user who had none.

**Cause.** [A user's share](one-user-takes-what-is-shared.md) is worked out at 6 KiB a connection, while the node's limit also counts buffers of up to 54 KiB.

**Fix.** A user's share is of the bytes that its connections take, buffers included, as well as of their number.

**Test.** `TestOneUsersTLSBuffersLeaveRoomForOthers` failed before. In the script the user is stopped at 1,867 connections, and both others are served.

**Cost.** A user's connection whose buffer would pass seven eighths of that memory is closed, as it was at all of it.

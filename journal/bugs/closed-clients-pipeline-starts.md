# The agent started the long pipeline of a client that had closed

**Found by** a tester, which was a model.

**How it showed.** The agent was frozen. A client wrote 1 MB over TCP, gave up and closed. When the agent woke, the pipeline's first write overwrote a newer value.

**Cause.** The FIN waited in the client's kernel, behind bytes for which the agent's socket had no room.

**Fix.** That takes a full socket. So if 4 KiB wait, or have been read at once since the last batch, the agent asks `sock_diag` whether the client's own socket is closing. Where the kernel does not tell, it is as before.

**Cost.** One `ioctl` for each batch over TCP, and one question to the kernel for each large one.

**Test.** `TestTheAgentStartsNoLongPipelineOfAClientThatHasHungUp`.

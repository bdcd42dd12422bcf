# A long pipeline hangs its writer

**Found by** a tester, which was a model. A client wrote 100 MB of commands before it read, as redis-py does. The node stopped reading at 32 MiB of replies, and both waited for good.

**Cause.** Pushing back helps only a client that reads meanwhile.

**The fix that was tried** (2b8daa7d). If a client takes no byte for 5 s while its input waits in the kernel, the node reads on and refuses every further command. That takes only a count. The connection closes after the last refusal.
In the script 37,497 commands got their replies, and 62,503 the error.

**Not chosen.** A close alone makes stock clients repeat writes that have run. To run commands again once there is room could run the steps of a transaction whose `MULTI` was refused.

**Why it was undone.** A second tester had a stock ioredis whose event loop was busy for 7 s. The node closed once the refusals were in the kernel. The client's next command brought a reset, which destroyed unread replies, and it sent those writes again: 100 `INCR`s counted 101.
A client that steadily read 20 replies a second was also taken for one that read none, since TCP opens its window in large steps.

**Fix.** Behind unread replies the node reads on, as Redis does, and sets up to a quarter of the clients' held memory aside for one connection. In the script all 100,000 commands now run.
Only if that has no room, more input waits, and the client has taken no byte for 15 s, are the oldest waiting commands refused. A refused `WATCH` or `MULTI` fails its transaction as any other refusal does, so the connection need not close.

**Tests.** `TestAPipelineMayBeWrittenFarPastItsUnreadReplies` and `TestAPipelineWithoutRoomIsRefusedInPart`.

**Cost.** A client that floods past that room and is then busy for 15 s, or reads so slowly that TCP shows nothing for as long, gets errors where it would have been served in the end.

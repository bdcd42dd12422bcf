# A long pipeline hung its writer

**Found by** a tester, which was a model. A client wrote 100 MB of commands before it read, as redis-py does. The node stopped reading at 32 MiB of replies, and both waited for good.

**Cause.** Pushing back helps only a client that reads meanwhile.

**Fix.** If a client takes no byte for 5 s while its input waits in the kernel, the node reads on and refuses every further command. That takes only a count. The connection closes after the last refusal.
In the script 37,497 commands now get their replies, and 62,503 the error.

**Not chosen.** A close alone makes stock clients repeat writes that have run. To run commands again once there is room could run the steps of a transaction whose `MULTI` was refused.

**Cost.** A client that would have read after a longer pause gets those errors too.

**Test.** `TestAClientThatWritesOnWithoutReadingHasTheRestRefused`.

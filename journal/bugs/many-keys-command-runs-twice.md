# A command on keys of several slots runs twice

**Found by** a tester, which was a model, on f835d525 and with no fault. A hundred clients sent `MGET` of 500 keys each. About 80 got two replies to one command, and from then on each reply was that of an earlier command. A `DEL` that ran again erased writes that had been confirmed after its first reply.

**Cause.** `session.waits` had two meanings. The reader took it for "this command was not admitted", and kept the command in its input. But such a command admits each key by itself, and a key that met a full window set the same flag after the command had begun.

**Fix.** The reader keeps a command only if it has not begun.

**Why no test saw it.** The tests of many keys had one connection, which meets its own pipeline's limit before the node's window. The tests of the window had only commands on one key. No other caller sets the flag.

**Cost.** None.

**Test.** `TestACommandWhoseKeysAwaitTheWindowRunsOnce` failed before: the `GET` got the `DEL`'s second reply. Both of the tester's scripts pass.

# The go-redis package replayed a retired password for good

**Found by** a tester, which was a model (row 36 of the known bugs).

**Cause.** The `NOAUTH` of a replayed setting hid the `WRONGPASS` before it, so the connection was never given up. The other packages had the same code.

**Fix.** The greeting's replies are looked at one by one. It landed together with [goredis-full-duplex-repeats-writes.md](goredis-full-duplex-repeats-writes.md), which it would have widened.

With only that, the next write took 10 s. A set-up command is part of the greeting before it is sent, so its own refusal counted as the node's failure, and was tried until the timeout. Now it is that command's reply.

**Left.** A program that logs in by `OnConnect` gives the package no way to learn the new password. The write that meets the change still gets `UNKNOWN`, once for each pooled connection.
I reproduced that in both modes, and left it. The answer is true: the write went into a socket that the node had closed, and without a login nobody can ask what became of it. Its id resolves on the next connection, and the next write succeeds.
Learning the password would mean running the program's hook a second time, on a connection that it does not expect. With a `CredentialsProvider` no write fails, as `new-password` shows.

**Test.** The case `retired-password`.

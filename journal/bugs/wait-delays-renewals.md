# A caller's `wait` cost another caller its lease

**Found by** a tester, which was a model, by reading.

**How it showed.** Reproduced in all four JavaScript clients, and in redis-py with a bounded pool: while one caller waited for a key, the renewals stood behind it, and the block ended with `LeaseLost`. Both Go clients wait by a subscription, and passed.

**Fix.** The rule for a lease's waiters holds for `wait` too: it holds no connection that a renewal could need. In Python it has one of its own. In JavaScript it asks for the key's stamp every 50 ms, and reads the value only when that has changed.

**Rejected.** Renewing on a duplicate of the client would lose a login that the program made itself. Short `REG.WAIT`s add up when many callers wait.

**Cost.** In Python, a new connection for each `wait`. In JavaScript, 20 reads a second, a change that is seen up to 50 ms late, and the rights to `REG.STAMP` and `REG.GET`. A `REG.WAIT` that the caller sends itself holds its connection, as on any Redis client.

**Tests.** The case `wait-beside-a-lease`. `frozen-command-wait` keeps `REG.WAIT` itself covered.

# An ioredis duplicate with `socketTimeout` counted twice

**Found by** a tester, which was a model (row 27 of the known bugs).

`exactlyOnce` cleared the timer in the options that it was given, and a duplicate's overrides brought it back. ioredis then dropped the socket and sent the write again, under a new id.

The connector now clears it in each client's final options, also when it comes from a URL: see [ioredis-timeout-hides-a-write.md](ioredis-timeout-hides-a-write.md). `reconnectOnError` could repeat a write after `UNKNOWN` too, and no longer can.

The tests are "ioredis's own timers and auto-pipelining stay out of the way" and "reconnectOnError does not send a write in doubt again".

# With ioredis's `blockingTimeout`, a pop dropped its element

**Found by** a tester, which was a model, before blocking pops were released.

**How it showed.** The caller got null, and the package then took an element, whose reply ioredis threw away.

**Cause.** ioredis ends such a command by a timer of its own, and leaves the connection open. The package disarmed its other two timers, but not this one.

**Fix.** It disarms that too. The package finds a dead node by itself.

**Test.** "ioredis's blockingTimeout drops no element", in `test/clients/node/package.test.js`.

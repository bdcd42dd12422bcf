# A closed client's pop still took a job

**Found by** a tester, which was a model, from public reports about other clients. It needs no fault.

**How it showed.** An ioredis worker in `BLPOP` called `disconnect()`, and a job was pushed 0.2 s later. The package took it, ten times in ten, for a promise that nobody awaited. In Python a pop went on for good after `close()` or `aclose()`, and took the next job.

**Cause.** A package keeps a connection that is owed replies until they have come, so that the library sends nothing again. A blocking pop is a series of waits and tries behind one owed reply. Python never looked at the close. JavaScript looked only when a step of the wait ended with no turn.

**Fix.** A pop or a wait is asked before each attempt whether its connection is to close, in the one place from which attempts leave. If so it gets `ERR TRYAGAIN`. That also covers a try that is being repeated through an outage.
A try in doubt is resolved first, and if it has run, the caller gets its element.

Other commands that were written before the close still run and are answered, as at Valkey. That includes a wait's first step: a first version refused it, and failed `sockets.test.js`.

**Cost.** The error comes when the wait's step ends, up to 0.75 s after the close. A pop that was written just before the close gets it too, though an element may be there.

**Test.** `pop-after-close` in the clients' suite.

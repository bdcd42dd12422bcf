# An ioredis listener that threw ended its client's subscriptions

**Found by** a tester, which was a model. After one bad value made a `message` listener throw, no later change came, though the client was ready and answered `PING`.

**Cause.** A stream calls its listeners inside `push`. So the exception went through the subscriber's loop, and left its chain of turns rejected for good.

**Fix.** It is caught there, and thrown again outside, where it is uncaught as on a real socket. Python and Go never call the caller's code from that loop.

**Test.** "a listener that throws ends no subscription", in `sockets.test.js`.

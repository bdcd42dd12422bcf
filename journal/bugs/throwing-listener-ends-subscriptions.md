# Ruled out: a listener that throws would end its client's subscriptions

**Suspected by** a tester, which was a model. A stream calls its listeners inside `push`, so their exception could pass through the subscriber's loop and end it.

**It does not.** ioredis catches it and throws it again on the next tick, and node-redis emits it as an error. The tester's script passes for both.

**A wrong step.** A `catch` was added before the script had been run on the old code. Its test then passed without it too, so it was taken out again.

**Test.** "a listener that throws ends no subscription", in `sockets.test.js`, keeps watch on the library.

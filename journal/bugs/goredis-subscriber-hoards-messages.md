# A stuck go-redis subscriber kept 65,536 messages of any size

**Found by** a tester, which was a model.

**How it showed.** The consumer of `Channel()` was stuck, and its program kept all that was published, far past the limit of 32 MiB. No release had this.

**Cause.** A subscriber's commands [start while nobody reads](goredis-subscribe-is-not-sent.md), and go-redis sends a `PING` every 3 s. Its pong goes behind all messages, so those moved to a queue that was bounded only by their number.

**Fix.** A bare `PING` starts nothing until somebody reads or another command follows, and that queue takes no more once it has 32 MiB.

**Cost.** A program that keeps subscribing and never reads can hold three times the limit: in that queue, in the feed's events and in its mailboxes. Once the queue is full, its commands wait for a read.

**Test.** `TestAHealthCheckFetchesNothingForAReaderThatIsStuck` in `test/clients/go`, and `TestALibrarysSubscriberFetchesOnlySoMuchAhead`.

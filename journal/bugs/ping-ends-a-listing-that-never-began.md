# A package's `PING` ended a listing that never began

**Found by** a tester, which was a model.

**How it shows.** The client's node is frozen. `PSUBSCRIBE` and `PING` are answered, with none of the keys.

**Cause.** The packages confirmed at the first trouble, and made the pong themselves.

**Fix.** A confirmation is owed until a node has given it. A `PING` waits for a node that has all the subscriptions, or fails at the timeout. JavaScript's libraries match replies to commands, so there the subscription itself waits, and fails at the timeout.

**Cost.** A subscriber's `PING` takes a round trip and a read.

**Tests.** `listing-before-pong` failed in each language. The scripts pass, as do their controls.

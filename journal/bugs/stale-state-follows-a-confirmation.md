# An old state followed a package's confirmation

**Found by** a tester, which was a model.

**How it showed.** A redis-py subscriber with unread messages subscribed to its key again. The value was 3, and the state after the confirmation was 1.

**Cause.** The packages make the confirmations themselves, and put all that they had read while waiting for the node's behind theirs.

**Fix.** They keep one waiting message for each key, and drop it at the node's confirmation, or when they leave the node.

**Test.** `test_the_present_state_follows_a_second_confirmation`, and the same in Go, which failed too.

**In the other clients.** JavaScript has the same code and fix. It listens all the time, so its test, "the present state follows a second confirmation", holds the messages on the wire. The Go client already waits for its own confirmation.

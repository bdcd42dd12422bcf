# `UNSUBSCRIBE` at the agent dropped messages that were published before it

**Found by** a model that read the session, after a tester had shown the same at a node.

**How it showed.** A subscriber was behind, and sent `UNSUBSCRIBE` or `RESET`. The confirmation came ahead of messages whose `PUBLISH` had been answered, and those never came. go-redis shares the code.

**Cause.** The session removed the subscription at once, with its mailbox and whatever was on its way from the node.

**Fix.** The command waits. The feed subscribes to the channel once more, which makes the node tell the number of its newest message, and gives all up to that. Emptying the mailbox alone would miss those on their way.

**Cost.** A round trip, which counts toward the user's rate. In an outage the command waits until the timeout, and the connection then closes.

**Test.** `TestTheAgentEndsASubscriptionBehindItsMessages`.

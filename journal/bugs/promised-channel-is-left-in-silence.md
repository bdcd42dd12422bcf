# JavaScript left a promised channel in silence

**Found by** a tester, which was a model. Release 8 has it too, and [the first fix](package-subscribers-miss-messages.md) had left it out.

**How it showed.** A subscriber that was cut off subscribed, and got the outage's error and its confirmation. Five messages were published. It unsubscribed before a node had the subscription, and never got the error for missed messages.

**Cause.** Only a name with a number counted as a channel, and so as something that needs a node to be left.

**Fix.** A name that was confirmed without a node is left as a channel is. A node then tells what it is: a channel gets the error, and a key none.

**Cost.** If no node serves, that takes the timeout, and a key gets the error too, since the package cannot know that it is one.

**Test.** "a channel that was confirmed in an outage gets its error though it is left before a node has it", in `outages.test.js`.

# A node with no route to its own address served no datagrams

**Found by** a model that tested the changes for speed. No release had it.

**How it showed.** A node that listened on a floating address which came later, or on all addresses of a host without 127.0.0.1, logged `going on without datagrams`. Its clients used TCP until it was restarted.

**Cause.** Replies leave by [a second socket](../three-cores.md#cpu), which is connected to itself so that it gets no packets. That needs a route, and its failure closed the whole port.

**Fix.** Only that socket is closed, and the first then sends its own replies. That costs such a node 3% of its CPU.

**Test.** `TestAPortWithNoRouteToItselfStillAnswers`.

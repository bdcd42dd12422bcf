# Python and JavaScript lost a cluster that changed its addresses

**Found by** a tester, which was a model.

**How it showed.** Three nodes were restarted in turn on new addresses, as the manual says. Busy clients never reached the cluster again. With over a minute between the nodes, only subscribers were lost. The agent followed.

**Cause.** The list of nodes was read once a minute, and by a subscriber only as it connected.

**Fix.** It is read every 0.25 s for each node in it, and at least once a minute, by subscribers too. To read it after a failure is not enough: a client on the node that moves last sees none until it is too late.
The question used to take a round trip of a caller's time, which a client with one call a second would now pay at every call. So it goes ahead of the command, and its reply is taken in on the way. It does not count toward a user's rate.
The cost is four lines of that list a second for each client that is in use, up to 240 nodes. The tester's case passes with no pause between the nodes.
A client that sends nothing during the whole change is still lost, unless an old address or a name leads to the cluster. Python has no thread that could ask.

**Test.** `moved-nodes` and `moved-subscriber`, in `test/clients/suite`.

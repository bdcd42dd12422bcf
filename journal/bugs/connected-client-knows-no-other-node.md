# A client that had only connected knew no other node

**Found by** a tester, which was a model (row 39 of the known bugs).

Nodes were learned with the first ordinary command. If the node died before that, every write failed for good. Now they are learned after each set-up command, while the list is due, and in JavaScript also as the socket opens. A failure there does not fail the connection.

The test is "a client knows other nodes once it has connected".

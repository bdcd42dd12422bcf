# `recover` could lower the map's format

A tester, which was a model, suspected it by reading: in row 59 of the list of known bugs.

`recover` makes a revision without the map's register, and numbers it 1,000 ahead, so it wins over any other. The suspicion was that a node which had missed `upgrade finish` would so take the cluster back to the old version.

By reading, that cannot happen as it was stated: `recover` needs an answer from every node, and fails if one has a newer map. But a `finish` can fall between those answers and the new revision.
That was reproduced between agents in a test, and not with processes, since the window is a few milliseconds. Nodes then named the old version in their handshakes and identity files, while their cores and data files kept the new one.

The rule is now in the one place where maps are taken up. A node that is given a later map with a lower version makes the next revision from it, with its own version. All such nodes make the same bytes, and gossip does the rest.

`TestALaterMapDoesNotLowerTheVersion` failed with "revision 1003 has version 4". It costs nothing.

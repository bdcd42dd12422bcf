# The packages kept the id of a refused write

**Found by** a tester, which was a model (row 62 of the known bugs).

This was found by reading. Such an id ages until a fence refuses it, which wastes an attempt just when a node is overloaded. I saw no wrong answer from it. A refused write that is not in doubt now takes a new id, as in the Go client. The case `refusals` checks that.

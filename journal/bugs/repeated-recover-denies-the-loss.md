# A repeated `recover` denied the loss

Found by a tester, which was a model: row 22 of the list of known bugs.

The connection broke before the reply of `recover`. The repeat said "no slot has lost its majority, so nothing was recovered", with 249 of 1,000 keys gone, and the operator had no list for `import --slots`.

The lists existed only in the reply and in one node's log. They are now in the map, in the revision that travels with the permits, so each node has stored them before it acts. Every `recover` prints the
earlier ones with their times. The map keeps four, and adds the oldest to the next, so no slot is forgotten. A list may name a slot whose permit never arrived; the next run then lists it again.

Earlier releases would drop the field, and hash the map without it. So before `upgrade finish` nothing is kept, and a run that finds nothing points to the log.

It costs the map a few bytes for each range of slots. `TestARepeatedRecoverListsWhatWasLost`, which also restarts the node, failed with the old sentence. `TestLossesAreBoundedAndNoSlotIsForgotten` has the bound. The tester's script passes.

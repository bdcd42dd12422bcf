# Short watches never left a cut-off node

**Found by** a tester, which was a model (row 32 of the known bugs).

**How it showed.** Clients that began a `Wait` every 0.2 s got nothing from a cut-off node for as long as the run lasted: 12 of 24 of them.

**Cause.** The probe was timed from the last *bytes*, and such a node confirms subscriptions at once. The node closes a connection once a watcher has been unserved for 3 s, which no short watch reaches.

**Fix.** Only a message or the number from `EXISTS` proves a node. Besides, each confirmed subscription is a debt, which the node must pay with a state within a second. A key stays subscribed until then, even if its watcher has gone. The node is judged by its oldest debts, so that neither a busy key nor a stream of new ones hides one that it cannot read.

**Test.** `TestShortWaitsLeaveANodeThatOnlyConfirms`, `TestOtherKeysHideNoneThatANodeCannotRead`, and the suite's `new-key-out-of-reach`.

**In the other clients.** The last failed in every client. The packages awaited keys only after a reconnection, and not when the caller subscribed. They now do both, and probe the key that has been owed longest.

**What I rejected, and got wrong.** Counting only whole messages would cut off a large value on a narrow link for ever. So the clock stands still while one reply takes several reads. A fixed second also kept the Go client from watching at all when replies take 2 s, so it adds the trip that its `HELLO` took (`TestWatchOnASlowNetwork`).

**Cost.** While a watched key has no majority anywhere, the client changes nodes every second, where it used to every three.

**What is left.** By reading, the packages' subscribers keep the fixed second. Where every reply takes longer, they give errors and no states.

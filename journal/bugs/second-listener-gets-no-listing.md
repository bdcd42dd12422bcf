# A second listener of node-redis gets no listing

**Found by** a tester, which was a model.

**How it shows.** A client follows a prefix, closes, connects and subscribes again. The new listener gets none of the keys.

**Cause.** node-redis keeps its listeners through a close, and sends nothing for a pattern that has one already. So neither a node nor the package's socket learns of the second.

**Fix.** The package has the library subscribe again for each new listener, of a key too. "each listener of a node-redis client gets the present state" failed before, as did its twin for a cluster.

**Cost.** The earlier listeners get the present states a second time.

**No fix is possible for a stock client.** It sends the same bytes with one listener as with two, so a node could only send every listing again and again. `test/known/bugs/second-listener-gets-no-listing.sh` shows that part.

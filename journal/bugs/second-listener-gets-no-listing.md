# A second listener of node-redis gets no listing (open)

**Found by** a tester, which was a model.

**How it shows.** A client follows a prefix, closes, connects and subscribes again. The new listener gets none of the keys.

**Cause.** node-redis keeps its listeners through a close, and sends nothing for a pattern that has one already. So neither a node nor the package's socket learns of the second.

**Fix.** None has been tried. The package would have to wrap the library's `pSubscribe`.

**Test.** `test/known/bugs/second-listener-gets-no-listing.sh`, which is expected to fail.

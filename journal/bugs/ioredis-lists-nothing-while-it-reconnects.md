# ioredis lists nothing while it reconnects

**This is a stated limit**, since no node can mend it. **Found by** a tester, which was a model.

**How it showed.** Through clean restarts, sums of `DBSIZE` over `nodes("master")` gave 0 for 300 keys, and once 600, with no error. f835d525 gives zeros too.

**Cause.** The library drops a node whose connection ends, and it is [shown only one](nameless-ioredis-loses-its-watch.md). Its list is then empty, so no node is asked anything. Next it holds all the first addresses, until the slots have been read.

**Test.** `test/known/bugs/ioredis-lists-nothing-while-it-reconnects.sh`. `scan.test.js` waits for the client to connect, and so does not show it.

**Why.** The sum over an empty list sends no byte to any node. The sum over the first addresses asks client ports that the user gave, with a plain client's bytes, and that must get the whole count. To refuse it at all nodes but one would take `DBSIZE` from plain clients in every cluster.
To show it more nodes would only make the empty list rarer, and [lose its `WATCH`](nameless-ioredis-loses-its-watch.md).

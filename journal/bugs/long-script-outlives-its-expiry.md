# A long script lost its own write to an expiry that it had set

**Found by** a tester, which was a model.

**How it showed.** A script gave a counter an end 10 ms after its `TIME`, worked for longer, and added to it. It found the key absent, and left a counter that never expired.

**Cause.** Each slice makes the script's earlier writes again, and did so at its own time of day. Once the end had passed, the `SET` deleted the key, and still gave `OK`.

**Fix.** Every command of a long operation sets its expiries by the time of day of the start, and their countdowns begin then too. One that is over by the last slice ends just after it.
So `PEXPIRETIME` stands still as well, and so do the comparisons of `EXPIRE ... GT`. A lease still counts from the last slice, since it may only end late.

**Not taken.** To start the script again once such an end has passed. One that is longer than its own window would never finish.

**Test.** `TestAnExpiryThatALongScriptSetsCountsFromItsStart`.

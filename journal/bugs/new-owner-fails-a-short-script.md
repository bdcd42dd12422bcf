# A new owner failed a short script for its time limit

**How it showed.** While exports were checked under 36 faults, 14 of 350,000 writes got `ERR script exceeded its time limit`. None of their scripts had over three commands.
Then one `HLEN` of a hash with 400,000 fields got it after a clean restart of its owner, as did one `ZINCRBY` among 150,000 members. Under `ONCE` the receipt kept the error, so no retry helped.

**Cause.** A new owner must first list a collection's leaves, or apply a string's splices. An operation's first key is loaded before its budget starts. The others are loaded when a command needs them, so that command paid.
My first attempt to reproduce it named only the collection, and passed.

**Fix.** That work is counted apart. It still shortens the owner's step, but no budget pays for it.

| Other option | Why not |
|---|---|
| `TRYAGAIN` without a receipt, since the next attempt finds the work done | A stock client would see an error at every planned hand-over. |
| Load every key first | A script would pay in time for keys that it never uses. |

One script can now make an owner list several large collections in one step, once in its tenure.

**Test.** `TestANewOwnerChargesNoScriptForPuttingItsKeysTogether` fails for a set and for a string, each without its line of the fix.

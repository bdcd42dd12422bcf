# A hot document stalls a JavaScript client

**This is open**, and no fix was tried. **Found by** a tester, which was a model.

**How it showed.** Callers shared one ioredis client, with 2,000 reads and 2,000 writes a second of one value. At 1,100 bytes 92% got `TRYAGAIN`, and at 1,000 none. f835d525's package has it too.

**Cause.** Only small reads of one key take ids, so each other pair of a read and a write takes its own round trips.

**Test.** `test/known/bugs/hot-document-stalls-a-js-client.sh`.

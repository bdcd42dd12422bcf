# A failing handler runs less often than in Valkey

**This is open**, and no fix was tried. **Found by** a tester, which was a model.

**How it showed.** An `xpcall`'s handler that fails itself ran 200 times, and in Valkey 221. So one that counts gives another value.

**Cause.** It used to end the script with an error, which aborted its transaction. Since 4dfbaadb it is called again up to the limit on depth.

**Test.** `test/known/bugs/failing-handler-runs-less-often.sh`.

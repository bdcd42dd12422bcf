# A failing handler runs less often than in Valkey

**Found by** a tester, which was a model.

**How it showed.** An `xpcall`'s handler that fails itself ran 200 times, and in Valkey 221. So one that counts gave another value.

**Cause.** The number was a constant. In Valkey each try runs on top of the last, until 225 calls from C are in progress. The 200th is replaced by the error "C stack overflow".

**My wrong guess** was that 221 would do. Within one `pcall` Valkey gives 220.

**Fix.** The interpreter counts the calls that natives, metamethods and `for` make, and an error keeps the count from where it was raised. **Cost:** an increment for each such call.

**Test.** Four cases of `TestExamples` failed before. Their answers are Valkey 9.1's. The script passes.

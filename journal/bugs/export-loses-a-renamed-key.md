# An export lacked renamed keys, or had them twice

**Found by** a tester, which was a model.

**How it showed.** `RENAME` moved 1,000 jobs between two names each, beside 10,000 other keys of their slot. `export --prefix` had some under neither name, and some under both.

**Cause, fix, tests and cost** are those of [half a transaction](export-holds-half-a-transaction.md). The script passes.

# A pipelined `LPOS` met the limit of a transaction

**Found by** a tester, which was a model.

**How it showed.** Through a package, an `LPOS` between two writes of a list of 300,000 got "the transaction exceeded its time limit".

**Cause.** The read took an id by becoming a transaction.

**Fix and cost.** [It is also sent as it is](package-read-is-overtaken-at-a-limit.md), and that reply counts if the transaction fails.

**Test.** `reads-between-deletes` failed before with that error. The tester's script passes.

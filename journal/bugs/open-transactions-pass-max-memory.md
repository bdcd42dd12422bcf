# Open transactions passed --max-memory

Part of row 42. Found by a tester (a model), with `open-transactions-pass-max-memory`.

**How it showed.** 2,000 clients each queued 1,000 `GET k` behind `MULTI`. The node counted 8 MiB, and took 163 MiB of its 128.

**Cause.** A step counted its 7 bytes of payload, and not its parsed form or its two allocations.

**Fix.** A transaction counts the capacity of its list of steps, and the rounding of each allocation.

**Test.** `TestATransactionsStepsCountAtTheirRealSize` failed before. The script then peaked at 88 MiB.

**Cost.** Under a tight limit, connections with long open transactions are closed sooner.

# At a user's rate, a pipeline deletes items that it failed to read

**Found by** a tester, which was a model. It is open, and f835d525 has it too.

**How it shows.** A user with `rate=2000` pipelined pairs of `HGET` and `HDEL` through the Python package. For 4 of 3,000 items the read got `TRYAGAIN`, and the delete ran.

**Cause,** from reading the code. The pair goes in one round trip, and the rate is judged for each command. It can refuse the read and admit the delete, and [the read's second form](package-read-is-overtaken-at-a-limit.md) does not help if both are refused.

**No fix was tried.** A write that always waits for the reads before it [stalled busy keys](hot-key-stalls-a-js-client.md). A transaction keeps the pair together.

**A later attempt** is in 7c999900. A package marks the commands that it sends together, and once a node has refused one it refuses the rest. The script then lost no item in 12 runs. 2eae7c7b took it out again: no tester had finished with it, and repeats of its new case on one busy core did not end.

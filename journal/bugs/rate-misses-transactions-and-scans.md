# A rate missed transactions' steps, and scans

**Found by** a tester, which was a model. At `rate=100`, over 300,000 `INCR`s ran in 4 s, in transactions on one key. `SCAN` and `MEMORY USAGE` were never refused.

**Cause.** A transaction counted its different keys, and commands that run as jobs did not count.

**Fix.** A transaction counts its steps or its keys, whichever are more. `SCAN`, `DBSIZE`, `FLUSHALL` and `MEMORY USAGE` count once, and a scan once more for each 100 keys that it looks at.
One for each key would let a single page put a small rate so far in debt that an export gives up.

**Test.** `TestARateCountsStepsAndSurveys`. Its first version passed for steps without the fix, since at a rate of 1 the next command was refused anyway. The script passes.

**Cost.** A user near its rate may need a higher one.

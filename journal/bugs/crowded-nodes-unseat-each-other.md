# Busy nodes on crowded cores take each other's slots

**This is open, and release 7 has it too.** It was found by running the old script `busy-nodes-unseat-each-other` again, in which 40 nodes share two cores under load for 20 s.

**How it shows.** Nodes log that an owner fell silent, take its slots, and hand them back a second later. No operation failed, no answer was wrong, and the longest wait was 0.42 s.

| Takeovers in each run | 8cf0c54d | 561ce09a and fc6a2950 |
|---|---|---|
| Beside other programs, at 20,000 to 40,000 operations a second | 0, 0, 0, 537, 0 | 339, 318, 0, 325, 0, 0, 0 |
| With the cores to itself, at 55,000 to 80,000 | 1,356, 7,707, 14,057 | 5,292, 2,197, 9,687, 9,109 |

**Wrong guess.** After the first two failures beside one pass of release 7, that the shorter suspicion or the new relief had caused it. Side by side, the two releases do alike.

**Likely cause, by reading.** In a large cluster a link is brisk only while it is busy, and then a silence of some tens of milliseconds is suspected. A node can wait as long for its turn at the core. That would explain why the faster runs are the worse.

**No fix was tried.** More patience would slow every true failover, and there was no time left to measure that.

**Test.** `test/known/bugs/crowded-nodes-unseat-each-other.sh`, a race that shows in about half of its runs.

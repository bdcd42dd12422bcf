# A hot key behind narrow links is served unevenly again

**This is open, and probably new in release 8.** It was found too late to trace, by the old script `fan-in-storm`.
That has 100 nodes, whose links carry 1,500 packets a second. All forward to one key, at 2,000 adds a second in all, and then all lose power.

| Nodes | Generator | Result | Answers in each of the last five seconds |
|---|---|---|---|
| 8cf0c54d | 8cf0c54d | Passed | 1,919 to 2,148 |
| 8cf0c54d | 8cf0c54d | Passed | 1,914 to 2,022 |
| 7c81648c | 7c81648c | The load was not held even before the cut | 98 to 3,739 |
| 7c81648c | 8cf0c54d | Served after 1 s, but did not hold | 233 to 2,345 |
| 7c81648c | 8cf0c54d | Passed | 588 to 4,450 |

No answer was wrong, and the key always served again within 2 s. Release 7 settles in about 20 s, and this one had not in 30.

Nine more runs, three at a time and with release 7's generator, made the line less clear:

| Nodes | Passed | Answers in each of the last five seconds |
|---|---|---|
| 8cf0c54d | 3 of 3 | 0 to 3,858; 916 to 3,574; 1,887 to 2,082 |
| 6c7dd073, c1b97172 and 561ce09a, from early to late in this release | Once each | 836 to 3,295; 1,921 to 2,215; 389 to 4,076 |
| The release | 2 of 3 | 1,280 to 3,103; 917 to 3,023; 355 to 5,361 |

So release 7 has the bursts too, though it passed all five of its runs, and this one three of six. One run for each commit cannot bisect that.

**The cause is not known.** The old generator shows it too, so it lies in the nodes. To bisect takes about 70 s and ten cores for each run. Start with the changes to suspicion and pacing, which decide how many packets an owner gets.

**Test.** `scripts/fan-in.sh` is that script. It needs eight quiet cores, so CI does not run it.

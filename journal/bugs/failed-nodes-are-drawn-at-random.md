# A package could miss the one node that answers

**Found by** CI. The case `dead-socket` took 7 s as a rule, but in 30 runs of redis-py's cluster client three took 17 to 25 s, and three got `UNKNOWN` at 30 s.

**Cause.** A package leaves a failed address alone for 5 s, and draws the next at random from the rest. Its patience doubles at every second try. Once two tries took longer than those 5 s,
the frozen addresses were back in the draw, and each unlucky pair cost twice as much as the last. All three packages had that. The doubling, which was the first suspect, is what lets a slow network work.

**Fix.** The draw is among those that have never failed. After them comes the one that failed longest ago. 30 runs then took 7 to 11.5 s, for five addresses.

**Test.** `test_every_address_gets_a_turn_however_long_a_try_takes` failed before. The other two packages have only `dead-socket`.

# A healed cluster refused a command, in four seeds

**Found by** the simulator, in seeds 42068390, 42094500, 42124250 and 42190015 of f835d525.

**How it showed.** After all faults had ended, a transaction got `TRYAGAIN` twice, each time after 0.4 s. No answer was wrong.

**Cause.** The traces on f835d525 show the same in all four: 200 slots, two followers that list them all anew, and a window of one costly operation in a round trip. Each slot's listing had a turn of its own among what was put off, so the transaction ran out of time behind them.
That is [new followers failing others' scripts](new-followers-fail-others-scripts.md), which a tester later showed on real nodes.

**Fix.** That bug's: all listings together get every other turn. Any change sends a seed elsewhere, so it proved nothing that the four passed on later commits. They also pass on f835d525 with only that change to the executor.

**Test.** `TestNewFollowersOfManySlotsFailNoTransaction` plays the cause without the luck, and fails with the fix taken out, which is a planted mistake.

**Wrong guess.** The first trace was read as plain overload, with true refusals and nothing to mend.

**Cost.** In those seeds the followers' own pages are still refused by the thousand, and asked for again. They all come to their end.

# A healed cluster refused a command, in four seeds

**Found by** the simulator. Only the first seed [was traced](../simulator.md), to an overload by its own followers. **Open, but no known seed shows it.**

At 133954c4, seeds 42068390, 42094500, 42124250 and 42190015 failed for lack of progress, and gave no wrong answer. At 58762585 all four pass.
No change was aimed at them, and any change to the engine can give a seed another course, so that shows no fix. Which commit did it was not looked for.

Seeds 42000000 to 42000899 with `--followers`, and 43000000 to 43002399 with `--followers --tags`, all passed. That is too few to rule it out.

`test/known/bugs/healed-seeds-are-refused.sh` plays the four, and only reports.

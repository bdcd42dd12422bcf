# A test of the benchmark's checker depended on which rule spoke first

**Found by** CI, in one full run. Alone, under the race detector on two cores, `TestLiesAreCaught/comparison_ignored` then failed 7 times in 240.

**Cause.** The test was wrong, and the checker right. A server that ignores comparisons breaks two rules, and the checker names the first that an answer breaks. If an add is lost at once, every later answer is below the count of adds, and the rule that the test wanted is never named.

**Fix.** That case takes either rule. A new case, in which the version rises and the number does not, can break only the rule that it wanted. Both passed 240 runs in the same way.

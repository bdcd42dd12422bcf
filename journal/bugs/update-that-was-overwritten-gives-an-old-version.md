# An `Update` that was overwritten returns an old version

**Found by** a tester, which was a model, by reading. **Ruled out:** it is the [chosen fix](go-update-pairs-a-value-with-anothers-version.md) of a lost write, and `Update`'s comment says so.

The value was never stored, so no version is its own. What a caller can do with the old one is safe: a swap from it fails, a `Wait` returns at once, and a cache that keeps the highest version takes the next real state.
Only a swap for each update would give each value a version, and then a process would make one update of a key in each round trip. `TestOnlyTheLastValueOfASwapHasItsVersion` holds the rule.

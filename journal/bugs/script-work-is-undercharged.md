# Some work in a script cost too few steps

The rest of row 51. Found by a tester (a model), with [the slow numeral](script-numeral-stalls-the-cluster.md).

**How it showed.** A loop of `INCREX` with a bound of 4,900 digits held its node for 241 ms. `table.insert` on a list in a table's hash part took 72 ms.

**Cause.** Float bounds are converted when the command is parsed, and only a command that went on to add paid for digits. A refusal by a lease was free in the same way. List functions paid by the item, as if every item were in the array.

**Fix.** A script pays for the digits that parsing converts, whatever comes of the command. A number that is looked up outside the array costs a step in the table itself, so no function can forget it; `unpack` had the same fault.
Items within the array are moved directly, since four moves by the general path took 100 ns for one step.

**No general bound was taken.** A limit on real or processor time would let a busy machine fail a script, which the manual rules out. What is general is the search: `BenchmarkEveryCommand` repeats 33 forms of commands with
awkward arguments on awkward states, as `BenchmarkEveryStep` does for Lua's functions. It found the case of the lease, and no other command over 14 ms. On shared cores:

| Loop | Before | After |
|---|--:|--:|
| `INCREX` with long bounds | 142 ms | 20 ms |
| `table.insert` and `remove` in the hash part | 68 ms | 9 ms |

**Tests.** `TestAScriptPaysForBoundsThatAreParsedInVain` and `TestAListOutsideTheArrayCostsAStepForEachItem` failed before. They count steps, not time.

**Cost.** A script that indexes a table by sparse numbers takes a step more for each access, and so may meet the limit sooner.

**A lead that did not hold.** The same tester saw endless loops of `ipairs`, `pairs` and `cjson.encode` over such a list take 40 to 50 ms on loaded cores. On free ones, the best of nine runs took 8, 7 and 4 ms, beside 3 for an empty loop.

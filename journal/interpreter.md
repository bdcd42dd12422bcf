# A Lua interpreter of our own

Landed in f844258. The design on gopher-lua is in [scripts.md](scripts.md), and its last code is in cc079a9.

## The problem

Three faults had one cause: the interpreter was not ours to meter or to mend.

- **Wrong values.** After 2,100 lines of wrapping, `123456789012345678 % 97`, `table.insert` on a sparse table and `type(redis)` still
  differed from Valkey, and `pairs` and `#` could not be mended from outside at all.
- **Compiling was quadratic and uncounted.** A legal 16 KB list of constants took about 150 ms, at the owner. A ration guarded the client
  loops, but not the owner, and any runaway script emptied the owner's cache.
- **Speed.** A run took 6 to 9 µs, and read the clock every eight instructions. The aim was 3.

## Options

| Option | For | Against |
|---|---|---|
| Keep the library; compile in the background, and send the owner only scripts that it has compiled | Least code | A new exchange between nodes, and a wait that differs between runs of the simulator. Mends neither values nor speed. Not built. |
| Fork the library | Its parser and libraries exist | Its tables, values and compiler are the faults, and the libraries were already replaced. Not built. |
| A register machine like Lua's own | Every quirk comes free | Two passes' worth of code, and a `switch` in Go is no faster than calls. Not built. |
| **One pass from source to a tree of closures** | Linear, immutable, and each statement knows its cost | Quirks of the register machine must be imitated |

With compiling linear, the question of where to do it shrank. The slowest source that we could make takes 4.2 ms, and a usual one
of 16 KB 0.8 ms. So the owner compiles, and counts it toward its step. The node that takes an `EVAL` does not compile at all, and
`SCRIPT LOAD` of a new script is a background job. The ration and the stopwatch are gone.

The cache is shared by a whole process, so whether it hits differs between replays of a simulation. The count therefore does not ask it.
Each working copy remembers its last four scripts, and any other counts as compiled anew. That overcounts, and is deterministic.

## Valkey's value or an error

- What a script can observe of a table follows Lua 5.1's rules of growth and collision. Valkey hashes strings with MurmurHash3, not
  Lua's own function; the order of five keys in one `cjson.encode` confirmed the guess.
- Valkey stores numbers by Grisu2, which gives `123456789012345690000000` where the nearest digits end in 68. So that is implemented too.
- An operator reads a local variable after its other operand has run, and 0 and -0 share one constant. Both are imitated.
- **A limit of ours must not be catchable.** Under `pcall`, "stack overflow" at depth 200 or "unknown command" for `HSET` would let the script
  go on to a value that Valkey does not give. For the same reason, a missing function exists and ends the script when called.

| Compared with Valkey 9.1 | Differences at the end |
|---|---|
| 100,000 generated uses of operators and libraries, with the texts of caught errors | None; 654 were ended by a limit |
| 20,000 generated programs; 20,000 patterns; 160,000 stored numbers | None |
| 58,697 probes with random edits to their source, of which 7,840 ran | None. An earlier run found the line named by one kind of error, now mended, and that Valkey ignores some zero bytes and line breaks which we refuse. |

What is left is the last digit of transcendental functions, where Valkey itself depends on its C library. Go's own differed from glibc's for
24 to 38% of arguments of the trigonometric ones. Rounding correctly, in double-double arithmetic, leaves at most 0.25% for those and for
`^`, `exp` and `log`. `log10` (10%) and the hyperbolic functions (13 to 22%) still differ: glibc's `log10` is not the nearest, and the
others are still Go's.

## Figures

Five nodes of two cores, with fsync and ids, every answer checked. Single runs of 5 s on a shared host. "Before" is cc079a9, so the
cluster's rows include the new engine's gain.

| | Before | New interpreter | With reused memory, and no SHA-1 for a known script (8845759) |
|---|---|---|---|
| `bench script`, 1,024 callers | 90,774/s (steal 0%) | 141,131/s (1.0%); 180,992/s on the old engine (1.1%) | 216,910/s (0.1%) |
| 4,096 callers | | 175,718/s (1.8%) | 233,933/s (0.2%) |
| 4,096 callers, four in five forwarded | | 236,709/s (0.5%) | 278,429/s (0.1%) |
| Open loop at 200,000/s | | fell behind | p50 2.3 ms, p99 23 ms (0%) |
| `BenchmarkScriptInARound`, two runs each | | 2.3 and 3.2 µs, 11 allocations | 1.7 and 1.9 µs, 1 allocation |

Twenty connections sent a new 16 KB script with every call, for 4 s, while another client wrote a key of the same slot:

| | Takeovers of slots | The other client | Scripts answered |
|---|---|---|---|
| Before | 9,235 | 6 calls, all errors, 0.8 s each | 21, and 2,299 refused |
| Now | 0 | 344 calls, no error, 33 ms at worst | 5,417, none refused |

`BenchmarkRunaway` sets what is counted beside what was taken. A whole budget counts 4.5 ms and took 1.5 to 12.5 ms. A plain search in
a megabyte took 31 ms, so its price was raised 2.7 times.

## Tried and dropped

- **Sending a script's digest in place of its text.** Forwarded runs were the faster ones, since other nodes parse for the owner, so the
  text costs nothing that shows. It would need each owner to know each script.
- **A special closure for fields with constant names** gained 3 to 9% of a run, which is not worth a second way to read a table.

## What the comparison had missed (0b2ac18)

`t[nil] = v` found an unused node, whose key is nil, and the table then looked empty. No generated key had ever been nil. The probes now use nil, NaN, both zeros and
other odd keys, and a test walks every global that Valkey has. 100,000 probes then differed once, in the last digit of a `log10`.

A constant zero that is only tested, as in `if 0 then`, does not enter Lua's pool of constants. Refusing any function with both 0 and -0 would have been shorter than
imitating that, but would have refused scripts that run today.

## One budget (55485df)

A script of 69 bytes held a node for 13 s. Each price had been set by thinking of the worst case, and three worst cases had not been thought of.

| Uncounted | Now |
|---|---|
| Plain `find` paid for the text passed, not for the comparison. Go's own search is also quadratic on periodic text. | It looks for 32 bytes, and pays for each comparison. |
| `format` read any number of flags before it refused six. | It reads six. |
| An error paid for each Lua call that it left, but Go unwinds a few frames for each level of nesting in each. | The compiler notes a function's nesting. An error pays for what it leaves, and a run for the deepest that it gets. |
| A transaction's own commands: a thousand `BITCOUNT`s of a megabyte, or a checkpoint for each script. | They pay from the scripts' budget, at the prices that the owner uses to keep its steps short. A transaction that runs out is undone. |

Compiling keeps an allowance of its own. Taking it from the steps would have failed long scripts that run today, and it is linear.

So that this no longer rests on thinking of things, `BenchmarkEveryStep` repeats each operator and function on pairs of 17 awkward values until the budget ends, and fails
over 100 ns a step. On quiet cores it found one more, `table.insert` far before a list's start, at 139 ns, which takes 61 at its new price. The next slowest took 54 ns, or 16 ms for the budget.
On crowded cores it fails at random, so it is no test. `BenchmarkLongTransaction` took 0.6 to 12 ms. The three scripts above end in 20 ms on a cluster, and a bystander
waits 10 ms at most. A thousand float additions with exponents near 4,900 take 14 ms, three times their price.

**The interpreter is now frozen**: it gets fixes, and no new library.

## Our own `libm` (698e44f)

A review took it for 220 lines that buy only the last digit. Against it, on a million arguments each, Go's functions were off by at most:

| sin, cos, tan, atan2, exp, log | asin | acos | x^y | (1 + x/1000)^n, n up to 2,000 |
|--:|--:|--:|--:|--:|
| 2 units of the last place | 120 | 20,747 | 15 | 1,612 |

Go also gives 1.9999999999999998 for `8^(1/3)` and 14.999999999999998 for `log10(1e15)`, which a script then rounds down. So the trigonometric half went, with `asin` and
`acos` taken through `atan2`, and powers and logarithms stay. Random arguments had hidden that Go reduces angles too coarsely, so that step came back; see [guards](guards.md#a-reading-of-what-is-new-since-8df9e75).

# Scripts

This is the first design, on gopher-lua. [interpreter.md](interpreter.md) tells why it was replaced.

Times are from `go test ./internal/register ./internal/script -bench 'Script|Runaway'`, one run each, on four cores of an AMD
EPYC machine that was heavily shared (load average 35 to 270), so they are upper bounds.

## The problem

A script runs at the owner, on the goroutine that drives all of that node's consensus. So it must be quick, and a bad one must
not hold the node or take its memory. gopher-lua has a context that it checks before each instruction, and no other limit.
Its source shows single instructions and library calls with no bound. With a 5 ms deadline on that context:

| Script | Ran for |
|---|---|
| `("a"):rep(28):match(("a*"):rep(8).."b")` | 8.9 s |
| `t[1e7] = 1`, which fills an array up to that index | 2.7 s |

`s = s .. s` in a loop and `string.rep` are limited only by the machine's memory.

## One interpreter or many

| Option | A moving average under `ONCE`, with open and seal |
|---|---|
| A new interpreter, and a compile, for each run | 446 µs, 284 KB |
| **Pooled interpreters that keep compiled scripts** | 9.2 µs, 4 KB |
| The same with no check before each instruction | 10.3 µs: the check is lost in the noise |

Reuse needs that no script can leave anything behind. The environment is an empty table that refuses writes, and libraries are
userdata, because `rawset` gets around a table's metatable.

Through five nodes that shared those four cores with the client, one register took 70,752 `EVALSHA` runs a second from 1,024
pipelined callers (one run of 4 s). redsync 4.18, bsm/redislock 0.10 and redis_rate 10.0 worked unchanged there.

## The limits

- **Steps.** The context's `Done` counts instructions, and library functions add their own work. This is deterministic.
- **Bytes.** Whatever builds a string asks first. The `..` operator is rewritten into a call in the syntax tree for that.
- **Patterns** have a matcher of our own that pays for each step. A bound worked out from the pattern alone would have had to
  refuse ordinary ones such as `(%d+):(%d+):(%d+)`. It agrees with Valkey on 20,000 random patterns.
- **Time**, as a backstop. Comparing or hashing a 1 MiB string is one instruction, and so is filling a sparse array. To price
  those in steps would mean wrapping nearly every operand in a call, so the clock is read every eight steps instead. What
  counts is the thread's processor time, so a busy machine cannot fail a script. Only the owner runs a script, so replicas
  cannot disagree about it.

Of 26 runaway scripts (two cores, five runs each), the median is stopped after 4 ms. The worst are sparse arrays (20 ms, 17 MB)
and appends to an emptied long array (15 ms). That misses the aim of a few milliseconds for the worst case. Reading the clock
every 16 steps once gave 52 ms. Nothing yet limits how often a client may send such a script.

The interpreter also gives wrong answers to ordinary programs; [assumptions.md](assumptions.md#gopher-lua) has those.

## Wrong guesses

- **That the stock library would do for the harmless functions.** Its `tonumber` cannot read `1e-05`, which is how a script
  stores a small number. `string.byte(s)` returns every byte, `upper` and `lower` damage binary text, and `format` is Go's.
  These are replaced, and compared with Valkey.
- **That the working copy of a register could own its interpreter.** An owner has 256 working copies, and an interpreter takes
  280 KB. They are borrowed from a pool for one operation.
- The comparison with Valkey found one fault in the matcher: `%1` with no capture matched instead of raising an error.

# What the code assumes, checked against its sources

The section on gopher-lua is history: [interpreter.md](interpreter.md) replaced that library.

Each library was read at the version in `go.mod`. Where a reference implementation exists, both got the same input. Timings
are single runs on two cores of a shared machine.

## gopher-lua

Version 1.1.2: `compile.go`, `state.go`, `vm.go`, `table.go` and the libraries. The first design took the interpreter for
correct, and replaced only what could not be metered. It is not. About 200 one-line programs went to a node and to Valkey 9.1,
and about 80 differed. These gave a wrong value with no error:

| Program | gopher-lua | Lua 5.1 | Mended by |
|---|---|---|---|
| `a, b = b, a` on locals | both are `b` | a swap | rewriting it with temporaries |
| Any error caught by `pcall` | every closure of the callers stops sharing its variables | no effect | a thread for each depth of `pcall` |
| `break` from an inner block that made a closure | the closure sees other variables | its own | a closure at the loop's start |
| A loop whose body starts with a jump | may never end | | a statement at the loop's start |
| `for k, v in next, t` | starts from a stale register | from nil | three temporaries |
| `local f = function() ... f ... end` | `f` is itself | the outer `f` | a second name |
| `{1, x = f()}` | gains an item | | parentheses |
| A call or a named field after 50 items | overwrites the first items | | a compile error |
| `"010" + 0`, `math.floor("010")` | 8 | 10 | metamethods on strings; converting arguments |
| `table.remove` after `t[#t] = nil`, or at 0 | removes nothing; removes the last | | a function of our own |
| `unpack(t, 0)`, `table.maxn`, `math.log10(1e15)`, `%5s` | miss items; 14.99...; counts runes | | the same |

A string where a number is wanted, as in `for i = 1, ARGV[1]` or `s:sub(ARGV[1])`, was an error. Our own `cjson.decode`
replaced bytes that are not UTF-8, and `pcall(redis.call, ...)` gave a table where Redis gives text.

The two loop faults were found only by random programs (`TestProgramsAgainstValkey`). After the last fix 60,000 agreed.
The other option was an interpreter of our own, on the library's parser. It was not built: it would end this class of fault and
the need for a clock, but would be several times the code of the rewrites. The rewrites left `BenchmarkScript` at 6-8 µs (6.0-6.4 before).

| Limit | Found |
|---|---|
| Time | Wall time counted, so four pauses of 2 ms could fail any script. It is now the thread's processor time. |
| Compiling | Not metered, and quadratic in an expression's depth: a sum of 8,000 terms took 0.9 s on its two compiles. Depth is now at most 200. A script of 3,400 distinct constants still takes 0.1 s, on its first run. |
| Memory, `string.rep`, patterns, recursion | Held. Tables are bounded only by steps and time: 17 MB at worst. |
| State between scripts | None found. |
| Determinism | Not needed, since only the owner runs a script. `tostring({})` shows an address. |

Wrong guess: a random program that hit the time limit was put down to a busy machine. It was the endless loop above.

## kong

Version 1.17.0: `Value.Reset`, `DefaultEnvars`, the decoders and the check of `xor`. All of these are mended, in `cmd/regrid/flags.go` or by a tag.

| Assumed | In fact |
|---|---|
| A blank variable is not set | It is a value: `REGRID_CREDS=` conflicted with `--insecure`, and `REGRID_REQUIRE_IDS=` was an error. |
| Values are trimmed | A directory with a carriage return was a new, empty one. `--join 'a, b'` had a seed that never resolved. |
| The command line wins | A bad variable failed the parse first. |
| `xor` looks at values | It refused `REGRID_INSECURE=false` beside `--creds`. |
| A variable belongs to one command | `REGRID_ADDR`, set for `status`, made a bare `regrid bench` load that cluster. `REGRID_DIR` moved `dev` into a node's directory. |
| Required means not empty | Empty paths and negative durations passed. |

## Others

| What | Checked against | Result |
|---|---|---|
| Prometheus client | A Prometheus 2.34 server, scraping a node with `deploy/alerts.yml` | All nine rules load, and match series. Label values are fixed texts, as `MustNewConstMetric` needs. |
| `net/http` | Its source | With no write timeout, four clients that never read could hold all places for scrapes. Added; profiles extend it themselves. |
| HdrHistogram 1.4.0 | `hdr.go` | A percentile's rank is rounded to the nearest, not up, so it can be one sample low. Left. Values are clamped before they are recorded. |
| xxh3 1.2.1 | The C library, 5,000 lengths, plain, seeded and 128-bit | Equal, so the stored format does not depend on this implementation. |
| Porcupine 1.3.1 | `checker.go` | Equal times count as overlapping, states are compared with `==`, and a timeout is not a verdict. All as used. |
| `crypto/tls`, `encoding/pem` | A rotation of the authority, as in `docs/security.md`; files as Windows saves them | The rotation works. A byte-order mark hid a certificate and became part of a password; mended. A renewed certificate cannot outlast its authority; the manual now says so. |
| renameio 2.0.2 | `tempfile.go` | It syncs the file but not the directory, and stages in `$TMPDIR` unless told. `regrid creds` synced nothing; it now syncs both. |
| `fdatasync`, `fallocate`, direct I/O | `internal/store`, read again | No mismatch: a failed sync is final, a start syncs what it loaded, buffers are aligned, and `EINTR` is retried. |
| TCP | Go's defaults | Accepted and dialled sockets have `TCP_NODELAY`, and clients get keep-alives. A port that was only checked is not held; see below. |
| Clocks across a suspend | Go reads `CLOCK_MONOTONIC`, which stops | On a node that only lengthens leases. The clients also read `CLOCK_BOOTTIME`: see [the bug](bugs/lease-outlives-a-suspend.md). |
| The Redis protocol | Redis 8.8, byte for byte: 80 odd inputs in RESP2 and RESP3, and 30,000 random `INCREX`, `DELEX` and `SET IFNE` | `INCREX BYFLOAT` reported the step asked for, not what rounding left; mended. Error texts differ. `AUTH default x` on an open node and `DEL k k` are refused here. |

## Luck in the tests

A test's ports were checked, closed, and bound later by the node, so another test process could take one in between, or while
the node was down. Two ways to hold them were weighed. A UDP socket on the same number keeps only our own tests away. A TCP
socket that is bound and never listens keeps outgoing connections away too, and Linux lets the node share it. The first serves
on other systems.

The end-to-end tests then passed four runs in a row on two cores, beside other socket tests and unrelated load, and the
smaller socket packages eight runs beside two busy loops. What is left is inherent: a node that gets no processor for a second
answers with an error, which three tests do not allow. So `.ci/run` keeps the simulator away from them.

## Export

| Three nodes and the command on two cores | One `REG.DUMP` for each key | Small values come with `SCAN` (d5f1385) |
|---|---|---|
| No registers | 3.1 s | 0.5 s |
| 2 million | 20.2 s | 9.1 s |

A bare `SCAN` of the same keys takes 2 s. The rest is the command's own decoding and JSON. Import was left alone: 34 s in an
export's order and 45-58 s in random order, of which the command uses 23-28 s of processor time, spread thinly.

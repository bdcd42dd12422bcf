# Batches in the Go client

One client did 480,000 spread writes a second, at 9.6 µs of its process's CPU each. A profile put 36% of that in channels and the scheduler: each call parks a goroutine, and its reply wakes it.
Each also takes the lock of the lanes twice and its connection's once, and changes three shared counters.

## Design

`Run` makes the first attempts of up to 4,096 calls from the caller's goroutine. It takes each lock and counter once, and waits for the last call first, so it wakes about once for each connection.
A call that gets an error, or whose node is silent, goes on in a goroutine through the code of any single call. So retries, hedges and doubt are written once, and the conformance suite runs again with every pipeline as a batch.

| Not built | Why |
|---|---|
| Futures, or a callback for each call | A future needs a wake-up again, and a callback would run the caller's code on a connection's reader. |
| Ordered pipelines, as the packages have | Those resolve writes in doubt to keep their order. Here a later call on a key simply waits a round trip, which is rare in bulk work. |
| No order at all | A `Set` and then a `Get` would work until the first failover. Adds and reads in a row do go together, so a hot counter costs one round. |
| `MGET` and `DEL` as calls | A batch sends each key to its owner and saves the hop, and has a version and an error for each. |

## Figures

`go test ./client -run '^$' -bench Batches`, on a quiet 32-core machine: five sharded nodes of four cores, and the client on eleven. It adds to a million keys at random, and checks the sum. Ranges are of three runs.

| Goroutines × calls in a batch | Writes a second | Client's CPU for each |
|---|--:|--:|
| 4,096, with no batch | 704,000–829,000 | 9.0–10.4 µs |
| 256 × 16 | 407,000–457,000 | 4.4–4.9 µs |
| 16 × 256 | 413,000–468,000 | 2.6–2.9 µs |
| 16 × 1,024 | 740,000–1,169,000 | 2.4–2.9 µs |
| 1 × 4,096 | 272,000–296,000 | 2.2–2.3 µs |

Single calls are as fast as before: 426,000–503,000 a second against 422,000–484,000, from 2,048 goroutines, in turn with the previous release.

**A wrong guess** was that less CPU would by itself give more writes. With the same 4,096 calls under way, batches are slower. A batch ends with its slowest call, after about 9 ms where a single call takes 5.
So a batch saves three quarters of the CPU, and needs more calls under way to turn that into rate.

With every answer checked, by `scripts/figures.sh -d 8`, three runs each in turn:

| | Writes a second | Median wait | Nodes' CPU for each |
|---|--:|--:|--:|
| The previous release's `go-client`: 4,096 callers | 406,000–469,000 | 5.2–5.6 ms | 19–23 µs |
| `go-batch`: 32,768 callers, in batches of 1,024 | 1,060,000–1,104,000 | 18–19 ms | 11.6–12.4 µs |

That gain includes the nodes' own changes and the deeper load. **The target of 1.2 million is missed.** The nodes used 13 of their 20 cores, and the client's process 5 of 11.
The likely limit is the one connection to each node, which one worker serves, with at most 4,096 commands under way. That is untested: run the row with `--clients 2`, and if it gains, give batches connections of their own.

**That guess was wrong.** With two clients under one worker, 1ef87634 did 699,000 against 983,000 with one, in one run each. So batches got no connections of their own.
With the nodes of 2e7f36f2 and the same batches, two runs of 3 s did 1,241,000 and 1,231,000.

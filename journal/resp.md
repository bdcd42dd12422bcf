# Clients speak RESP

## The problem

40,000 client processes, in any language, must reach the registers. A protocol of our own needs a
client for each language. A borrowed one must be cheap enough for a million requests a second on a node, and must
have room for operation ids and versions.

## What a request costs in each format

The interface was fixed as RESP before any code was written, so this checks the choice and did not make it. Commit
2ef106a has the benchmark (`BenchmarkFormats` in `internal/front`). It decodes one quota write with an id. Medians of five
runs, on a virtual machine (AMD EPYC) that was heavily shared. gRPC was not measured.

| Format | Bytes | Decoding | Allocations |
|---|---|---|---|
| Our own binary operation | 44 | 35 ns | 0 |
| RESP, parsed and turned into that operation | 108 | 245 ns | 0 |
| HTTP/1.1 and JSON, with the standard library | 124 | 5,800 ns | 17 |

An unpipelined request costs 12 to 30 µs in the kernel and the scheduler ([client-sockets.md](client-sockets.md)), so there a binary
format would save 1 or 2%. On deep pipelines the whole front costs about 0.8 µs a request, and it would save about a quarter
of that, on cores other than the one that runs consensus. Neither is worth a client for each language.

With RESP, `redis-cli`, `redis-benchmark`, four client libraries and three lock and rate-limit libraries ran
against the first working cluster with no change to the server (`test/clients`).

## What it costs us

- **Replies are in order.** RESP has no request numbers, so a slot that is failing over holds up the replies behind it on
  that connection. The commands themselves still run side by side. `REG.WAIT` needs a connection of its own.
- **Stock clients resend writes**, and the server cannot recognise the repeat. The id is therefore a wrapper, `ONCE id ...`,
  which any client can send, and the uncertain outcome has a prefix, `UNKNOWN`, that no client retries by itself.
- **A server cannot say goodbye.** At shutdown a connection is closed when it awaits no reply, but a command may be on its
  way just then. The first version answered `TRYAGAIN` as soon as shutdown began, which is certain but showed up as errors in a
  rolling restart. Now only a connection that stays busy for half a second gets it.
- **`SCAN` and `DBSIZE` cannot suit both kinds of client.** An ordinary client expects the whole keyspace from one node, and a
  cluster client expects each node's part; on the wire they look the same. They cover the whole cluster, since seeing a key
  several times is safer than missing most of them.
- **`CLUSTER SLOTS` grows with fragmentation**, at about 93 bytes for each run of slots with one owner: 464 bytes for a new
  cluster of five, and 1.5 MB at worst. It names only owners, is rendered once for each change, and is sent to every client from
  the same memory.

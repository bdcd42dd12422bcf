# One engine for clients, and the agent

## The problem

Java, Ruby, PHP and .NET had no safe client: in one freeze of a node, a stock one doubled 16 writes. Each safe client was the same nineteen modules written again, and of about 650 recorded bugs, 169 were in clients.
Go alone had two engines. They did not even have the same strengths:

| | The Go client | The go-redis package |
|---|---|---|
| Connections | Shared by all callers, one to each owner | One for each pooled connection, to a node of its own |
| A silent node | A hedge after 30 ms | Left after 500 ms |
| Datagrams | Yes | No |
| Order in a pipeline | A round trip for each write of a key | Whole pipelines, with chained ids and resolving from the back |
| Replies | Decoded, in RESP2 | As they came, in either version |

## Which becomes the engine

| Option | |
|---|---|
| A listener before the go-redis package. A trial of 28 lines had ended the doubling | No routes, hedges or datagrams, and a connection to a node for each local one. Adding those would have been the Go client again |
| The Go client's `Batch` behind a parser | It takes a round trip for each `SET` of a key, and lets `INCR`s of one run in any order. A stock client's pipeline promises more |
| The old package's `call` and `courier` over the Go client's connections | Two rules for what an error means would have stayed |
| **The Go client's operation, with the package's order around it** | One `judge`, one pool of lanes, one catalog, one subscriber |

So `client.Pipeline` is the old `order.go` on the Go client's operations. Each round makes one attempt of each step that is due, and `operation.judge` reads the result as it does for `Client.Add`.

- A round of one step is an ordinary attempt, and so may be a datagram.
- In a larger one, a slot's steps take one connection, whose node keeps their order. Only a step that is alone in its slot hedges. The others are withdrawn after 210 ms of silence, and resolved.
- A step in several slots goes alone on its keys, which the old package did not need.

`internal/session` keeps what a node would keep for a connection: the login, `MULTI`, stamps for `WATCH`, subscriptions. The agent puts a socket before it, and the go-redis package a fake one.

| Lines, without tests | Before | After |
|---|---|---|
| `clients/go` | 4,958 | 1,458 |
| `client` | 6,260 | 8,219 |
| `internal/session`, `internal/agent` | | 1,838 and 308 |

So the agent came for 600 lines in all. The last commit with two engines is ada7e99f, and 709285ae removes the second.

Three things were there twice, or in the wrong place, at first.

- **The lease block.** The go-redis package's runs on any go-redis client, so it cannot call the engine's. `internal/tenure` now has the line, the stopwatch and the renewals, behind four calls that each client gives it.
  With it went a field of every call, by which a renewal alone left datagrams for TCP. A late renewal now gets a second beside it, which also helps go-redis.
- **`Relay`** was a public type of `client`, with thirteen more names. To move the whole engine under `internal` would have made its errors and options aliases, whose fields Go's documentation does not show. So `internal/relay` declares it, and one function gives it.
- **`Batch`** keeps its own stages, since with the pipeline's order a call could be refused as overtaken, which its manual rules out. It shares the rule on what a failed read stops.
  The pipeline's `due` gives the same order if each write is solitary, but it plans every round anew. For 1,000 `Set`s, in ms, three runs:

  | Keys | `stages` | `due` |
  |---|---|---|
  | 1,000 | 0.13, 0.15, 0.13 | 1.2, 1.1, 1.1 |
  | 10 | 0.18, 0.16, 0.17 | 7.3, 7.8, 10.4 |
  | 1 | 0.31, 0.16, 0.14 | 67, 57, 60 |

## Logins

The agent holds no password. Sessions with the same user, password and protocol share one `Relay`, whose connections the nodes judge. So a stranger has a `Relay` of its own, which gets `NOAUTH`.
A `HELLO` or `AUTH` for a login that a node has just taken is answered on the spot, so a program that connects for each request pays no handshake, and can connect in an outage.

Nodes reply differently in RESP3, and only they know how: a map for `HGETALL`, a double for a score. Rewriting RESP2 in the agent would have needed a table of every command. So there is a `Relay` for each protocol, and a datagram can ask for RESP3.

## What a socket takes away

- **A pipeline's end.** A write must not run behind a failed read of its key. In a process, the pipeline is all that has been written when the library first reads. Through a socket, the rest may still be on its way. So after such a failure the agent [waits until the library reads](bugs/agent-deletes-unread-keys.md#a-fourth-cause-the-pipeline-ended-by-a-timer), and has then written nothing for 5 ms.
- **Errors between messages.** A library in the process gets an error in an outage. Behind a socket, one that shares its connection would take that for the reply to its next write. So the agent sends only the message `?`.
- **Backpressure.** Many libraries write a whole pipeline before they read. An agent that read, answered and only then read again would deadlock with them, so a second goroutine reads ahead, up to 64 MiB.
- **A hang-up.** After a freeze of the agent, a socket holds a command and, behind it, the end of a client that has given up. So the kernel is asked before each batch.

## Without the call stack

The package looked for go-redis's method names in its own stack, three times.

| It asked | Now |
|---|---|
| Is this `Close` a replacement of the connection? | It may be, if the last `Read` failed. So that connection leaves its followers' keys behind |
| Does this `PSUBSCRIBE` restore one? | Any may. It gets all that was left for the pattern, which stays for a second after that, in case it was a new follower. It is claimed as it is written, since go-redis writes it at once but may read much later |
| Is this reader `Channel`, which drops a message after a minute? | Any reader that stays away so long gets the message again, after any news |

The first idea was to keep go-redis from replacing the connection at all, by a timeout that passes for a reply. But go-redis wraps the timeout in its context's error, and then drops the connection.

## What the cases found

The first run passed 139 of go-redis's 145 cases.

- **`slow-network`** failed now and then through the agent, and never for the Go client, whose timeout is 30 s and not 5. A first attempt was withdrawn after 1.25 s of silence, just before its reply, though it had a hedge. Now it stays while it has one.
- **`wide-balancer`** took 27 s of its 30. The guess was that a first handshake is never replaced, and changing that did nothing. The case had listed the balancer's address as a node's. It takes 3 s, and now runs for the Go client too.
- **`own-login`** is a race between a node's hang-up and the next write. The pool's check now asks the kernel about the shared connections.
- A subscription ended for good at one refusal of its login, where the old package had connected anew. That was found by reading, and `late-password` holds it.
- An upload that took over 3 s never succeeded, since a shared connection then counts as dead. `slow-upload` takes 2 s and had passed. Its second try now has a connection of its own, and `slower-upload` holds it. The Go client's own calls still have that limit.

The cases on a package's own node were first taken not to apply, [wrongly](choosing-a-node.md). A script that another client has loaded on one node is no longer found by luck, since `EVALSHA` goes to the key's owner.

Two more were found by asking what the cases leave out. After small replies, a pipeline of 500 reads of 512 KiB took 1.3 GB of the agent. Refusing such reads, as a node does, would have failed a pipeline that is sound, so the engine drops their replies and asks again later.
And a bare `EVAL` crashed it. The fuzzer had missed that, since it has no node and so no catalog. A test now sends every command with random words, beside a twin of the cluster.

A tester, which was a model, found that the agent [ran the body of an HTTP request](bugs/agent-runs-an-http-body.md).

`closed-under-way` was skipped at first, since go-redis cannot close a connection that is owed replies. The driver now closes the socket's sending side, as ioredis does. The agent then gives `UNKNOWN` with an id for what is under way, which the case resolves.
To finish those commands would mean hedges and retries for a client that may have given them up, since over TCP that looks the same as a close.

The sidecar's manifest goes through a real API server in `test/containers/run.sh`, where its arguments, probe and URL are used against the chart's nodes. The unit's command and settings have a test. Once they also ran at their real paths, as an unprivileged user: only the group could connect. Neither has run under a real kubelet or systemd.

## Speed

`scripts/agent.sh`, with three nodes whose data is in memory, and the agent on one core. All cores were shared with other work and had no idle time, so the figures that count are those for each second of the agent's own CPU.

| Pipelined, three runs | A second | For each second of CPU |
|---|---|---|
| `INCR` of 100,000 keys, thousands | 126, 101, 99 | 570, 553, 492 |
| `INCR` of one key, thousands | 349, 332, 474 | 635, 736, 723 |

That was the first version, since three costs had been designed out: a command's words are one string, its keys are a slice of those, and a batch whose steps are all alike skips the maps of `due`. The profile is flat.

A `SET` of 64 KiB made a new input buffer each time. In turn, twice three runs, in thousands for each second of CPU:

| | |
|---|---|
| At first | 4.7, 4.8, 5.2; 4.9, 5.3, 6.2 |
| **With those buffers pooled** | 7.9, 8.3, 7.9; 9.2, 9.7, 9.2 |
| And `GOGC=400`, which was not worth its memory in a sidecar | 8.1, 9.7, 11.1; 9.6, 10.8, 11.4 |

On idle cores, at 826f9418, [both targets are met](../docs/performance.md#the-agent). With the 8 pipelines of the runs above, the spread `INCR`s reached 295, 306 and 325 thousand a second, with the agent a third idle: a pipeline waits for its slowest owner. The script now has 32.
A lone call takes 41 to 55 µs of the agent's CPU, but adds less to the wait, since a datagram is cheaper at the node or the rest comes after the reply; which, was not found out. On busy cores it added up to 0.17 ms, and 0.26 for 64 KiB.

## Java

The jar has no ids and no failover, only settings, `Registers` and the lease block. `Registers` has a small connection of its own, since each of the three libraries sends an unknown command in another way, and Redisson only through an inner class. So a waiter also holds none of their pooled connections.

Running the real Lettuce showed that [the manual's setting for it was wrong](bugs/lettuce-replays-through-its-filter.md).

## Ruby, PHP and .NET

Each had a class of 60 to 100 lines to copy, which made ids and went from node to node. With the agent, one line sets the library up, and ten settle an `UNKNOWN`. The old ones are at c1b97172.
One test runs the examples through lost replies, outages, a kill and a freeze. StackExchange.Redis is in neither Debian nor conda-forge, so CI leaves it out. It passed that test once, as 2.8.58 compiled from its source on .NET 8, with the example's two `#:` lines taken off.

# Stock clients: errors, WATCH and the packages

## Replies that made clients repeat writes

One `INCR` in a go-redis pipeline gave 4, with no error. The rules, read in each client's source:

| Client | Error replies that it retries | What it sends again |
|---|---|---|
| go-redis 9.24 | `TRYAGAIN`, `CLUSTERDOWN`, `LOADING`, `READONLY`, `MASTERDOWN`, `NOREPLICAS`, too many clients | The whole pipeline, if its first command got one |
| redis-py 7.4 | Whatever it maps to a connection error (`LOADING`, `NOAUTH`, `WRONGPASS`, too many clients); in a cluster, `CLUSTERDOWN` and `TRYAGAIN` | The whole pipeline; for `TRYAGAIN`, the command |
| ioredis 6.2 | In a cluster, `TRYAGAIN` and `CLUSTERDOWN` | The command; a pipeline only if no write in it succeeded |
| node-redis 6.4, Jedis, Lettuce | `MOVED` and `ASK`, which we never send | The command |
| StackExchange.Redis | Its newer retry policy takes the server-state errors for "not applied" | The operation |

| Option | Outcome |
|---|---|
| Refuse the rest of a pipeline after one refusal | The commands run side by side, and a cluster pipeline spans nodes that cannot see each other's part. |
| New prefixes for plain commands | A program written for the old manual would not know that nothing changed. |
| **`ERR` before the old words** | Chosen. `ERR` already meant that nothing changed, and a search for the word still finds it. |

`REG.*`, `LEASE.*` and `ONCE` keep the bare words, which programs rely on. So a stock pipeline that starts with one of them and holds
writes without ids can still be repeated; the manual says so, and the packages close that gap.

Two more of the same kind turned up. A script could raise `LOADING` or `READONLY`. And a command over 4 MiB closed its connection, which
every retrying client answers by sending its pipeline again; a node now reads past such a command.

## WATCH

StackExchange.Redis never looks at the reply to `WATCH`, so refusing it left the transaction unguarded.

| Option | Outcome |
|---|---|
| Remember the visible version | Wrong: an absent key that is created and deleted is 0 both times. |
| A list of watchers at the owner | State to carry through failovers, and to bound. |
| **A stamp: the register's hidden version, or the slot's base if that is higher and the key is absent** | Chosen. Any later change gives a higher version, even after the record is collected. The owner keeps nothing. |

Its price is a needless nil when another key of the slot is collected while an absent key is watched. The stamp is a plain number, so
a client can carry it to another node, which is what lets a package's `WATCH` survive a kill.

## Where a package hooks in

| Option | Outcome |
|---|---|
| At each command (hooks, subclasses) | Every library has separate paths for pipelines, transactions, scripts and cluster mode, with a retry loop in each. Their slot refresh also waits on the frozen node. A go-redis hook cannot change a command's address. |
| A proxy process beside the application | One implementation, but one more thing to run, and its own death loses the ids. |
| **In the place of the socket** | Chosen. Prefixes are applied and scripts are chosen before that point, and since any node serves any key, failing over is just dialling elsewhere. The client never sees a break, so its retries never start. |

The cost is the same few hundred lines in three languages, file for file. Go and JavaScript take the client's options, not the
client: a client that exists may already have connected, and such a connection would silently lack ids.

What sending again broke, and the remedy:

- **A read sees its pipeline's later write.** Holding writes behind reads would leave a hot key on a shared connection with two commands
  a round trip. Folding a key's commands into one transaction would make scripts share a budget. Instead such a read gets an id.
- **A refused write runs after a later one.** It is resolved or reported, never run late. A read that overtook it is asked again.
- **`NOSCRIPT` from the second node** makes a library send `EVAL` as a new command, although the first may have run. Known scripts are
  sent in full, and for others the id is resolved.
- **Ids of the form `lane@micros`** fit, since a connection settles one batch before the next. After half a second on a frozen node a
  hot key's fence has passed them, so a fenced call gets a new id, dated when it is sent.

With a new id on every attempt, as a control, the exact-count test of each package failed.

## What it costs

`INCR`s a second over 1,000 keys: three nodes on nine cores of a shared virtual machine, one run of 1.5 s each, 0.9% steal. The bare
client sends no ids. An earlier run differed by up to half, so only the direction counts.

| Client | One at a time: bare | package | 200 in flight: bare | package |
|---|--:|--:|--:|--:|
| go-redis | 845 | 863 | 84,000 | 65,000 |
| ioredis | 827 | 727 | 72,000 | 49,000 |
| redis-py | 820 | 944 | 49,000 | 32,000 |

Encoding as text in JavaScript took the package from 52% to 68% of the bare rate, which is within that noise. With its node frozen,
redis-py's longest call took 509 ms, plain and in cluster mode.

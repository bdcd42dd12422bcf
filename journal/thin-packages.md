# Python and JavaScript stay off the engine

## The question

The two packages are 4,500 and 4,300 lines, and repeat what [the engine](agent.md) does. Each could start an agent and point its library at that, and lose about 6,800 lines.
That was to be kept only if the whole shared suite passed as it is, and if an unknown outcome still came with its id.

A prototype of 120 lines did so for redis-py, blocking and asyncio, and for ioredis, all in plain mode. It is `clients/thin` at 97040766, and fda47963 removes it.
The agent may make the ids, or the package may, and send `ONCE`.

## It is faster

Three nodes with their data in memory, the client and the agent shared three cores of a busy machine. Keys were uneven, and every count was checked. Three runs each, in turn.

| | Lone `INCR`, median in µs | Its p99 | 1,000 pipelined, ms | On one key | Memory, MB |
|---|---|---|---|---|---|
| Python today | 441, 552, 501 | 911, 929, 845 | 38, 39, 41 | 31, 37, 46 | 34 |
| The agent's ids | 252, 300, 303 | 442, 507, 483 | 11, 13, 14 | 10, 10, 12 | 59 |
| Its own ids | 331, 341, 371 | 575, 570, 561 | 90, 100, 97 | 267, 268, 277 | 58 |
| With TLS, today | 625, 695, 707 | 1,063, 1,139, 1,243 | 51, 53, 53 | 44, 58, 54 | 37 |
| With TLS, the agent's ids | 342, 372, 356 | 541, 772, 529 | 13, 12, 15 | 11, 12, 12 | 60 |
| ioredis today | 398, 338, 484 | 1,097, 1,175, 1,465 | 20, 20, 27 | | |
| ioredis, the agent's ids | 337, 301, 351 | 671, 591, 736 | 13, 13, 13 | | |

I had expected the extra hop to cost. It gains, since today's Python does the protocol in the interpreter and is forwarded, while the agent calls the owner.
The first call took 30 to 59 ms against 19 to 25. A forked child could use its parent's agent, which a pipe kept alive for as long as either ran.

## It breaks promises

| | Cases failed | |
|---|---|---|
| Python, the agent's ids | 16 of 150, and `slow-network` once | When the agent was killed under a write, the caller got a `ConnectionError` with **no id** |
| ioredis, the agent's ids | 18 of 154 | |
| Blocking Python, its own ids | 30 of 147. Three on the form of ids were left out | An id of the caller's may have run before, so the engine must call every refusal `UNKNOWN`, and send a key's writes one at a time |

Most of the first 16 turn on what only the library sees, so they could be mended in the package:

- `lost-guard` is a wrong answer: the library connected anew, and its `EXEC` ran unguarded.
- Seven want a subscriber to get an error, where the agent sends `?`. Three want a new password. The rest are on copies of a client, its pool, its closing and its reconnecting.

But that mending is `_blocking.py`, `_nonblocking.py`, `_diverted.py`, `ioredis.js`, `node-redis.js` and their like: the very code that reaches into the libraries. Cluster clients would need more of it.

Two of ioredis's failures cannot be mended there. Calls that are not awaited reach the agent one by one, and it [guesses](agent.md#what-a-socket-takes-away) that a pipeline has ended after 5 ms. In one run on busy cores, a `DEL` behind a refused `GETEX` ran; that the program was held up for longer is a guess. Today's package sees the whole turn of the event loop.

And the ids are a dilemma. The engine must be free to give a write a new id after a refusal, so a package cannot know the id beforehand. The agent would have to tell it each one, and await its word, before sending.

## It is harder to install

| | Today | With the agent |
|---|---|---|
| Download | 56 kB, for any system | 10 MB for each system and processor; 27 MB on disk |
| From a clone or a git URL | pip or npm alone | A Go toolchain too, and a build of 45 s on three busy cores. That build was timed by itself, and not from pip or npm |
| TLS | All of the library's settings | A file with the authority. No `SSLContext`, certificate in memory or custom check |

## The choice

Today's packages stay. Whoever wants the speed, and needs no id once the agent has died, can put a stock client before the agent.

## Wider libraries instead

| | Was | Now | What it took |
|---|---|---|---|
| redis-py | 7.4 | 5.0.2 to 8 | `_version.py` has the renamed methods. 8.2 splits `EXISTS` and `TOUCH` by slot, which `several-keys` found, and wraps an alarm's error twice |
| ioredis | 5.11 to 6 | 5.3 to 6 | A `Cluster` of 5.4 lost its guards, since it makes its nodes' clients in another method. That of 5.0 never replaces a subscriber that has ended, so it stays refused |
| Jest | Did not load | Loads | The source is CommonJS. A second, built copy would have needed a build at each install from a clone |

The whole suite passed once each on redis-py 5.0.2 and 8.2.1, but for cluster transactions, which the first lacks, and on ioredis 5.3.0 and 5.6.1. CI runs ten cases on the oldest and newest.

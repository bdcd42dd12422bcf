# Renewals have their own path

**The problem.** A block's renewals went through the program's client, and left it only by special cases. A tester, which was a model, lost leases in five ways: by an open `MULTI`, a full pool, a spare that never connected, a spare for each lease, and a context of TLS for each connection. The first also gave wrong replies.

**The rule.** A block's renewals never use a connection of the program's. Its release does, so that it passes none of the work's writes, and so that a short block costs no login. In Go, where a call ends before the next begins, a block that has renewed releases on its own pool.

| | The path | What it costs |
|---|---|---|
| Python | A connection for each block, from its first renewal on, [up to half of the process's files](bugs/python-blocks-use-up-the-files.md) | A handshake for each block that renews |
| JavaScript | One link for the client, below the library, from its first renewal on | One more socket for the client's life |
| go-redis | A small pool for each block, [behind the program's hooks](bugs/goredis-renewal-skips-the-hooks.md), whose connections are sessions of the client's hub | A login for each block that renews, and a look at the context for each command |

**JavaScript's options.**

- *A connection for each block* is what the spares came to. With TLS and a frozen node, 1,000 of 1,000 leases were lost.
- *One duplicate of the client* has the library's rules for reconnecting, and lacks a login that the program has sent. A pool has no duplicate. And one lease in a slot that is down would hold all the others up for the timeout. It was not built.
- *One link of the package's own* lost none of the 1,000. A refused renewal leaves its batch at once, and its lease tries again later. That rests on quick refusals: with two of five nodes frozen, the first took 0.5 s and the later ones under 40 ms, and with them dead under 15 ms, each with the start of a process. So a slot that goes down can delay other leases by about as long as a frozen node does.

**Not covered.** A client that is not the package's has only its own connection. So has go-redis's `AutoPipeline` when it is given as the client, since a batch does not carry the context by which the block finds its hub.

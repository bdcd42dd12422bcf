# Ids for forwarded writes

## The problem

A write without an id that was on its way to an owner got `UNKNOWN` when that owner failed, or only fell silent for 50 ms. Stock clients send
nothing else, mostly through a node that is not the owner. The forwarder is alive and could send it again, if a repeat were harmless.

## The design

The forwarder lends it an id. The hard part is that the client asked for none, so no rule about ids may refuse it.

| Option for a first try whose id would be refused | Verdict |
|---|---|
| Refuse, and let the forwarder send it bare | A later write of the connection may have run meanwhile. |
| Run it bare, with no receipt | Safe for the fence and the horizon, which only rise. Not for a full memory or an id that is ahead: those pass, and the repeat would run. |
| **Run it and keep the receipt anyway** | A first try has surely not run, and a receipt is looked for before the horizon is. One rule covers all four. |

A repeat ignores the fence too, which covers only lanes that have moved on. Below the horizon it gets `UNKNOWN`.

Memory is then bounded at the other end. An owner says in each frame when receipts take more than is still free, and forwarders stop lending. So lent
ids stop well short of filling it. Replies over 1 KiB are not kept, or `GETSET` would store each value twice.

A write that changes nothing keeps no receipt, so a contended `SET NX` or a read-only script still costs no disk write. A client's id cannot do that,
since a late duplicate could succeed. A forwarder's tries arrive in order, and none follows an answer.

The id is dated by the [earliest time](timers-8df9e75.md) that most clocks have reached. The owner's own clock was the first thought, but a fast
owner would then lift its own horizons by an hour.

## What it costs and gains

At a21e48d, on three nodes, with clients fixed to one node each and no ids. Adds spread over a million registers, closed loop, 5 s, twice each:

| | Without | With |
|---|---|---|
| Operations a second | 401,558 and 441,881 | 364,994 and 362,647 |
| Steal | 5.8 and 1.3% | 1.8 and 0.3% |
| Disk bytes a write | 200 | 361 |
| Peer bytes a write | 111 | 173 |
| Peak memory of a node | 158 to 162 MB | 202 to 205 MB |

That is 9 to 18% of the rate. These runs were shorter than the retry window, so they leave out one more write for each register, when its last receipt
is dropped.

At 30,000 a second, killing a node gave 84 `UNKNOWN` before and none after; its own connections broke both times. Freezing one for a second gave 560
and 23. The run does not say through which node those 23 went, but a frozen owner's own clients are the case that is left.

That case was not built. It needs a receipt for every write that an owner takes from its own clients, and so the cost above on the fastest path.

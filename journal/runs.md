# One register: a connection's run of writes as one request

The first version made a million adds a second on one register, and 8df9e75 three quarters of that. The target is two million, at a p99 of 10 ms. Under a third of the
engine's time on an add was the register's. The rest took each request through queues and from core to core.

Figures are from a 32-CPU virtual machine, with data on tmpfs: the owner on four CPUs, the other nodes on two each and the generator on six. Each is 2 or 3 s of `bench hot`
with default ids, builds in turn, and under 1% steal. No real disk was in the way, and no rate was held for long.

## The design

The front joins up to 64 cheap writes with ids, if they name one key and were read together. Nothing waits for a run to form.

| What happens to a run that cannot simply execute here | Why or why not |
|---|---|
| Forward it, and send it again, whole | It would help clients that do not route, too. But it is a new message, so mixed releases need the split anyway. And an owner can refuse one write of a run and apply the next, so `Fresh`, `overtaken` and `Unsure` would each need to look inside it. |
| Hand it back to the front | The connection's later requests are in the engine by then, and would overtake it. |
| **The router splits it in place** | A run is tried once, at the local executor. Everything after that is the old code on ordinary requests, and no peer sees anything new. |

Only writes with ids are joined. They are native, so their errors need no mask, and they need no lent id when split. Scripts and writes that return a value are left out, so that a run's work and
reply are small. The last write of a run loses the front's own retry while an owner indexes receipts, which the others never had.
Every other connection in the simulator makes runs; 5,000 seeds passed, and its ordinary tests reach every line of `forward/run.go`.

## What each change gained

| Change | Measured by | Before | After |
|---|---|---|---|
| Runs | Thousand adds a second, 8,192 callers, 120 connections | 1,233, 1,031, 971 | 1,899, 1,737, 1,656 |
| | The owner's µs an add | 2.1, 2.6, 2.9 | 1.2, 1.3, 1.4 |
| Command names without a map | ns to parse an add | 136, 137, 149 | 91, 91, 96 |
| Numbers in replies without a `Token` | ns to write its reply | 82, 82, 82 | 41, 41, 46 |
| A short key, operation and reply inside the call | The owner's µs an add without ids, so without runs | 2.0, 1.9, 1.6 | 1.7, 1.7, 1.4 |

The two savings in parsing did not show in a cluster, where the generator was the limit by then: 1,593, 1,601 and 1,541 thousand with them.

| All four, with the mended generator; thousands a second (p99 in ms) | Before | After |
|---|---|---|
| 8,192 callers, 120 connections, three workers | 1,021 (13), 1,111 (13), 1,155 (11) | 1,873 (7.6), 1,918 (7.7), 1,681 (8.9) |
| The same on bench's default connections and workers | 950 (14), 866 (13), 878 (14) | 1,461 (8.7), 1,403 (10), 1,361 (9.3) |
| Through six Go clients, which fill their six CPUs | 671, 609, 659 | 702, 640, 681 |
| … the owner's µs an add | 3.1, 3.6, 3.4 | 2.5, 2.6, 2.5 |
| `--route fixed`, where four in five runs are split | 1,459, 1,417, 1,171 | 1,213, 1,349, 1,361 |
| The rush at 150,000 a second on 2,000 connections: µs an operation (p99) | 57.4 (1.4), 59.0 (1.9), 59.3 (1.9) | 58.5 (2.9), 58.7 (1.4), 58.8 (2.2) |

**The target is missed.** One closed loop reached 2.08 million at 6.6 ms. But on a schedule of 2 million, from five separate generators, the p99 was 36, 84 and 500 ms: that is just
the node's capacity. The best that met 10 ms on a schedule was 1.2 million, with a single generator that lags from 1.6 on. Before, a schedule of 1 million had a p99 of 300 ms.

What is left is the one thread that steps the engine, at about 500 ns an add: a third applies it, a third seals the state and drops acknowledged receipts, and the rest carries and commits.

## Wrong guesses

- **That the server was still the limit.** With runs the rate rose by only 6% at first, with the owner half idle and its own mean wait at 1.2 ms of the callers' 5.
  Over half of the generator's busy time was the lock of the checker's one cell. A worker now begins a burst of adds with one visit to it (`work/burst.go`), which took three workers from 1.7 to about 1.9 million.
- **That keeping that lock through a whole read of replies would gain as much again.** It made a convoy: 1,534 and 1,525 thousand, against 1,771 and 1,847.
- **That prefetching the lanes of a pack would help**, since finding them was a fifth of the step. The time in `dropAcknowledged` was 0.32 to 0.33 s in a profile, against 0.20 to 0.38 without.

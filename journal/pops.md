# Blocking pops

**Decision.** A blocking pop is an ordinary atomic pop that its node tries again. Between tries it stands in line at the node's feed of each key. The owner knows of no waiter, so a failover loses none, and nothing new is stored.

## Turns

Waking all waiters at each push is what made 26 empty pops for each offer. So a state in which the key is present gives one waiter a turn. If the next state is still present, as many more get one as have had one since the key was
last empty: 1, 1, 2, 4. A backlog thus meets 10,000 waiters in 15 rounds. A turn that changes nothing within 20 ms passes to the next. A waiter that finds nothing goes back to the head of the line.

Each node has its own line. A push can therefore cost one empty try for each node that has waiters, and order holds only within a node.

## Ids

An empty try must not use up the id. So it is *tentative*: it gives `NothingYet`, and leaves no receipt. The flag and the timeout are no part of what the id means, so a repeat at another node finds the receipt of an element.
The last try, at the timeout, is not tentative. Its receipt keeps a duplicate that still waits at another node from taking an element for a caller that has had its nil.

## Clients

A held write would be in doubt at each silence, would hold a shared connection, and its id would age. So regrid's clients pop without blocking, and wait with `REG.WAIT … TURN`, which they already cut into steps to find frozen nodes.
The price is one write for each pop that begins on an empty key, a read every 0.75 s, and one round trip between the turn and the pop. At each step a waiter goes to the back of the line.

## Rejected

- **Waiters at the owner.** A push could then hand its element over in the same commit. But they would be lost at each failover or be replicated, and the owner cannot see that a caller has gone.
- **Going on waiting when a key gets another type,** as Valkey does. The feed would have to know types, and the error shows a mistake sooner.

## Each command and each client, timed

`scripts/handoffs` times one sender and one receiver, from the push or the publishing until the payload has come. Three nodes with `GOMAXPROCS=1`, the agent, Valkey with fsync and the callers shared three cores, on a machine whose disk others used.
The receiver rests for 5 ms between two, so every process has to wake. The first attempt, with three workers a node, [found a bug](bugs/timer-slack-delays-lone-calls.md), and these runs are from before its fix.

| Median ms, three runs | Stock client at a node | Through the agent | Go client | Valkey |
|---|---|---|---|---|
| `BLPOP`, 100 bytes | 2.02, 1.42, 1.39 | 2.06, 1.72, 1.51 | 1.76, 1.48, 1.25 | 0.41, 0.46, 0.42 |
| `BRPOP`, 100 bytes | 1.49, 1.62, 2.07 | 1.55, 1.58, 2.81 |  | 0.51, 0.43, 0.31 |
| `BLMOVE`, 100 bytes | 2.73, 1.35, 2.80 | 2.62, 1.65, 2.63 |  | 0.43, 0.46, 0.34 |
| `BRPOPLPUSH`, 100 bytes | 2.55, 2.65, 2.53 | 2.15, 2.69, 2.68 |  | 0.46, 0.45, 0.38 |
| `BZPOPMIN`, 100 bytes | 2.81, 2.54, 2.14 | 2.52, 1.67, 1.39 |  | 0.46, 0.46, 0.35 |
| `BZPOPMAX`, 100 bytes | 1.63, 1.67, 2.81 | 2.33, 2.72, 2.60 |  | 0.43, 0.43, 0.46 |
| `SUBSCRIBE`, 100 bytes | 1.64, 1.00, 2.26 | 1.08, 1.05, 1.20 | 1.16, 0.96, 0.88 | 0.15, 0.16, 0.14 |
| `SSUBSCRIBE`, 100 bytes | 1.03, 1.07, 1.01 | 0.98, 0.95, 1.05 |  | 0.15, 0.15, 0.15 |
| `BLPOP`, 1 MB | 16.36, 10.67, 10.16 | 23.12, 19.52, 18.19 | 18.34, 16.05, 14.60 | 4.18, 3.63, 2.48 |
| `BRPOP`, 1 MB | 15.19, 11.26, 9.78 | 23.72, 19.51, 16.98 |  | 3.84, 4.26, 2.38 |
| `BLMOVE`, 1 MB | 21.87, 17.11, 16.11 | 40.19, 36.18, 33.72 |  | 4.31, 3.69, 3.22 |
| `BRPOPLPUSH`, 1 MB | 18.35, 19.20, 17.38 | 38.11, 40.81, 38.41 |  | 3.79, 3.60, 3.15 |
| `BZPOPMIN`, 1 MB | 19.29, 17.65, 16.88 | 26.50, 25.84, 27.67 |  | 4.20, 4.15, 2.96 |
| `BZPOPMAX`, 1 MB | 17.96, 20.26, 18.10 | 28.88, 25.16, 23.01 |  | 3.88, 4.17, 2.97 |
| `SUBSCRIBE`, 1 MB | 14.58, 11.10, 8.62 | 14.44, 13.67, 10.40 | 15.24, 9.50, 9.63 | 1.98, 2.01, 1.01 |
| `SSUBSCRIBE`, 1 MB | 10.61, 11.55, 8.64 | 13.48, 12.86, 10.93 |  | 2.07, 1.73, 1.14 |

For small payloads our own clients are within the spread of a stock one, though their pop is two calls. The p99s of 100 samples were mostly 5 to 9 ms, and up to 47. The agent takes about twice as long for a large `BLMOVE`; that was not looked into.

## Tests

[The manual](../docs/performance.md#beside-valkey) has the timings, which are of stock connections at nodes.
`TestEachElementHasOneTakerThroughFaults` in the simulator has late duplicates of each pop. `regrid chaos` has pops wait at several nodes and at the agent. The comparison with Valkey is `TestBlockingPopsGiveValkeysReplies`.

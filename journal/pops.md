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

## Tests

[The manual](../docs/performance.md#beside-valkey) has the timings, which are of stock connections at nodes.
`TestEachElementHasOneTakerThroughFaults` in the simulator has late duplicates of each pop. `regrid chaos` has pops wait at several nodes and at the agent. The comparison with Valkey is `TestBlockingPopsGiveValkeysReplies`.

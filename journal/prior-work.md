# The prior work's bottleneck

## Problem

[fast-caspaxos](https://github.com/ReubenBond/fast-caspaxos) already does in-place consensus. It was said
to be slow because every operation runs a prepare and an accept. If that were the cause, eager preparation alone
would be the whole job.

## What is true

Its README shows that it is not: each accept carries the next prepare, so a steady proposer takes one round trip. The same
pseudocode shows the real limit. `propose(update)` takes one update, sends the whole new value, and returns only when that
round is chosen. A read is an accept of the unchanged value.

These figures come from the study made before this project began, which ran that repository's engines (its commit 0feec08) on a
simulated network with five acceptors, a 0.5 ms round trip and a 0.5 ms durable write. We did not repeat the runs.

| Case | Result | Cause |
|---|---|---|
| One proposer | 1,000 operations a second | One operation for each round, and one round at a time. The rate is 1 / round time. |
| Two proposers, offered 500 a second | 249 a second, p99 9.9 s | The loser chooses its next ballot before it backs off, so the ballot is stale when it wakes. |
| A 64 KB value | 320 KiB a round | Every acceptor gets the whole value. |

A register at 20,000 operations a second is twenty times past the first limit with no contention at all. Better back-off
could not have fixed it.

## What followed

| Limit | Answer here |
|---|---|
| One operation a round | The owner folds every waiting operation into one state, and rounds overlap. |
| Duels | One proposer for each slot; the others forward, and ask before they campaign. |
| Whole values | A state is a small head and immutable parts; an accept carries only new parts. |
| Reads that write | A read confirms the promise from memory. |

Its leaderless fast rounds were not taken up. They help when writers seldom meet, and a hot register is the opposite case.

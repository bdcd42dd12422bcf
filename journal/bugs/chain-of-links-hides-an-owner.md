# A chain of links hides an owner from a sound majority

**Open.** ed15fc2 has it too. No answer is wrong.

**Found by** a model that wrote none of the code. Its checker cut random links of two nodes of five, and then wrote through the other three. One pattern left those with errors.

**What happens.** n1, n2 and n3 are in touch. n4 reaches only n3 and n5, and n5 only n4. Writes to a seventh to a quarter of the keys get `CLUSTERDOWN` at n1 and n2, and none does at n3.

| | Runs in which writes still failed after 19 s |
|---|---|
| ed15fc2 | 2 of 2 |
| With the hub | 4 of 4 |
| With the hub, if n5 still reaches n3 | 0 of 1 |

**Cause, by reading.** n5 keeps its slots, since it has a majority: itself, n4, and n3 through a tunnel. n3 hears it, so it votes for no other owner. But n1 is two relays from n5.
A tunnel can be nested in the link *to* its relay, and a relay passes packets on only by a direct link.

**Ways to mend it.** None was tried.

- A relay passes packets on through a tunnel of its own. Loops and the size of a frame then need new bounds.
- An owner gives its slots up if it reaches most members only through relays, or not at all. That must not stop a cluster in which only one node reaches the rest, or one that takes detours round narrow links.

**Test.** `test/known/bugs/chain-of-links-hides-an-owner.sh`.

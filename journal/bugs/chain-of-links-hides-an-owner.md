# A chain of links hides an owner from a sound majority

**Mended.** ed15fc2 has it too. No answer was wrong.

**Found by** a model that wrote none of the code. Its checker cut random links of two nodes of five, and then wrote through the other three. One pattern left those with errors.

**What happens.** n1, n2 and n3 are in touch. n4 reaches only n3 and n5, and n5 only n4. Writes to a seventh to a quarter of the keys get `CLUSTERDOWN` at n1 and n2, and none does at n3.

| | Runs in which writes still failed after 19 s |
|---|---|
| ed15fc2 | 2 of 2 |
| With the hub | 4 of 4 |
| With the hub, if n5 still reaches n3 | 0 of 1 |

**Cause, by reading.** n5 keeps its slots, since it has a majority: itself, n4, and n3 through a tunnel. n3 hears it, so it votes for no other owner. But n1 is two relays from n5.
A tunnel can be nested in the link *to* its relay, and a relay passes packets on only by a direct link.

**Fix.** A relay counts as lag in [the rule for late owners](../late-owners.md). n3 has a direct majority without n5, so it complains, and n5 is left without a majority of its own.
An owner that keeps its slots has a direct majority, and so is at most one relay from any other node that has one. If only one node reaches the rest, no other has a direct majority, and none complains.
In the tester's script, only the writes that were sent at the moment of the cut then failed.

**Not tried:** a relay that passes packets on through a tunnel of its own. Loops and the size of a frame would need new bounds.

**Test.** `TestAnOwnerAtTheEndOfAChainOfLinksGivesUpItsSlots`.

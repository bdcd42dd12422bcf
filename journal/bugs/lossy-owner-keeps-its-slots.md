# An owner that lost packets at random kept its slots for over 2 s

**Found by** a review of loosened tests. The manual says 2 s, and the story had come to allow 10.

**Cause.** A neighbour was late only if it lagged in half of the last sixteen tenths of a second. One that loses 2% of its packets does so for just under half, so it took a spell of bad luck.

**Fix.** It is also late if it has stalled twice in that time, each by 150 ms beyond three times the worst lag of a majority without it.

| Of 240 runs, with three and five nodes | Over 2 s | Longest |
|---|--:|--:|
| Before | 28 | 3.7 s |
| Now | 6 | 2.3 s |
| Not taken: any lag over the usual bound in a quarter of the tenths, in two spells | 2 | 2.2 s |

The last would by reading bench an owner whose core is merely full. No rule can meet 2 s always, since random losses may not come.

**Test.** `TestAnOwnerThatLosesPacketsAtRandomLosesItsSlots` demands 2 s again, of each of its 24 runs, with the seeds that it had. It fails with the rule switched off.

**Cost.** A node that alone pauses twice for 150 ms within 1.6 s is benched for 5 s. This was not measured on real nodes.
One story pauses a member so, and then missed its planted mistake. It now also plays with a wait that outlasts the term.

## The test went by luck

With 6 runs of 300 over 2 s, any change of timing had a chance of 38% to fail one of the 24. Four such runs were traced:

| Runs | Why it took longer |
|--:|---|
| 1 | One link lost no packet for 1.1 s. |
| 2 | A stand-in gave the slot back just as the node was benched, since that word was held up by a loss. It then had to come back over the same links. |
| 1 | The node's resignation was held up, so its own turn came, and it won the slot again. |

**What failed.** To give no slot to a node of which one complains. Then 7 runs took over 2 s and up to 3.6, and in 21 the node did not get its slot back within 10 s of the mend.

So the test now has 128 runs. At most 7 may take over 2 s, and none over 4. By the rates above, a sound build fails that once in 200 changes of timing, and one without the rule passes it 2 times in 100, where it passed the old form 5 times. The first 24 are followed up as before.

## The limit came back

The slow runs had one thing in common: **each link had to find two stalls by itself.** A link that carries only heartbeats loses a packet every few seconds, and that is what most of a node's links do once a stall has cost it its slots.

But the node sees the stalls of all its links. It cannot tell whose fault they are, and one complaint tells it. So beside a complaint, a link that has stalled once no longer counts as content. One bad link still benches neither end.

| Runs | | Median | p99 | Longest | Over 2 s |
|--:|---|--:|--:|--:|--:|
| 600 | Before | 1.13 s | 2.36 | Over 4 | 11 |
| 3,000 | Now | 0.80 | 1.40 | 1.98 | 0 |

The test allows none of its 128 over 2 s again.

To probe a link densely after its first stall was not built. It would help in the simulator, where any frame can be lost, but real TCP resends at once when more packets follow, so probes would hide what they look for.

**Cost.** A node with one bad link is benched for 5 s if its other links stall once too.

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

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

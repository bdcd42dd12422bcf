# `DBSIZE` gave a number of keys that never was

**Found by** a tester, a model. One slot had 20,000 keys that expire, and clients only renamed them. `DBSIZE` gave 19,994 to 20,008. The manual had called it "exact".

**Cause.** A slot with so many such keys is counted in pages, of different moments. Release 7 counted every slot so, and did not call it exact. The word came with [the quick count](../ten-times-the-data.md#counting), and meant that no expired key is counted.

**What was done.** The manual now promises what `SCAN` does: each key that exists throughout counts once. The behaviour is unchanged.

To count such a slot under a cut would mend this script, and not the promise. Slots are counted at different moments too, so a client that deletes in one and then creates in another shows the same.
Only a snapshot of the whole cluster would end that, and there is none by design. Cuts would also let a count fail for room, and for being a user's fifth.

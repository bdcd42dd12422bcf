# `DBSIZE` gave a number of keys that never was

**Found by** a tester, a model. One slot had 20,000 keys that expire, and clients only renamed them. `DBSIZE` gave 19,994 to 20,008. The manual had called it "exact".

**Cause.** A slot with so many such keys is counted in pages, of different moments. Release 7 counted every slot so, and did not call it exact. The word came with [the quick count](../ten-times-the-data.md#counting), and meant that no expired key is counted.

**What was done.** The manual now promises what `SCAN` does: each key that exists throughout counts once. The behaviour is unchanged.

To count such a slot under a cut would mend this script, and not the promise. Slots are counted at different moments too, so a client that deletes in one and then creates in another shows the same.
Only a snapshot of the whole cluster would end that, and there is none by design. Cuts would also let a count fail for room, and for being a user's fifth.

## Mended after all

A later tester, a model, showed 19,853 to 20,159. The brief does not order different registers, but a `RENAME` is one step in one slot, so a slot's count should be of one moment.

**Fix.** A slot keeps the number of all its stored keys, beside that of those which cannot end. The pages of a count are still walked, since that has each end chosen. But the last one also gives that number, and the asking node takes it in place of their sum. No cut is needed, and nothing is kept between pages, so a failover between them does no harm.
Release 8 reads the new field as a key that it has no use for, and an owner of that release is summed as before.

**Cost.** One more counter for each key that comes or goes. A key that ends during the count, after its page, is still counted if nothing has looked at it since. So are the keys of a lease that ends then. Slots are still counted at different moments.

**Test.** `TestACountOfSeveralPagesIsOfOneMoment` replaces all keys between pages. The tester's script had 15 counts of 20,000.

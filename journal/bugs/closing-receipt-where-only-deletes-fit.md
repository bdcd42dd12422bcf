# A fence's refusal could leave a receipt where only deletes fit

A tester, which was a model, saw it in the code of [the fix of rows 6 and 7](finished-id-runs-twice.md). It was shown on the register code, and not on real disks.

**Cause.** The receipt that closes an overtaken id was allowed at every level below the ceiling. At a disk's brim, members refuse any longer state but a delete's, so a majority could have refused the owner's proposal and stopped the slot.

**Fix.** There the id gets `TRYAGAIN`, as it does at the ceiling. **Test.** `TestAFenceLeavesNoReceiptWhereOnlyDeletesMayWrite`.

The same tester found that my checkers were too kind. Across an upgrade they excused `IDEXPIRED` for any plain id from before the finish, even one that had run and must have its receipt, and the fault runs did so for ten seconds more.
They now excuse it only for an id that is not known to have run, and for one second. A planted mistake of that kind is caught, and the model of acknowledgements also runs with the old forms.

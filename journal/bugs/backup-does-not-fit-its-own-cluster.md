# A backup did not fit into a cluster like its own

Found by a tester, which was a model: row 47 of the list of known bugs.

## How it showed

410,000 small keys filled 91% of a cluster. Their import into one like it got `OOM` after 368,734, and each repeat at the same place. Tokens were then not raised either.

## Cause

There were three, of which the report had the first. A small register took 66 bytes in the source, and about 128 at once in the target.

1. Each write had an id, and so left a receipt for the retry window. A repeat left receipts for the keys that it kept, too.
2. A receipt that has aged out leaves a horizon in its register, for good.
3. An import first raises each slot's horizon, and every new register copied that into its own record, though the check of an id reads both.

## What failed

The first fix kept the ids, and waited for receipts to age out. It got to 304,539 of 310,000 keys, in nearly three minutes: cause 2. The second dropped the ids, and stopped at 304,504: cause 3.

The report's fix, a plain `REG.RESTORE ... NX` with no id, is not safe. An attempt that is held up in a paused node may run after the import has ended, and bring back a key, or a lease, that the application has deleted since.

## Fix

- The write is a one-line script with no id, which restores only while the slot's floor is below the one that this import ends by setting. So the last step shuts out all late attempts, and no register pays for it.
- A new register does not copy its slot's horizon. Releases 3 and 4 read both too, so this is no new format.
- An id is still used with `--require-ids`, for a user without scripts, to overwrite, and if the script fails or the floor is higher already. On `OOM` the import then waits, until nothing has got through for the retry window and 30 s.

## With ids

That fix left out clusters with `--require-ids`, which refuse a script without an id. Registers that filled about 90% of the memory did not fit there.

Since release 7 the condition is an option, `REG.RESTORE ... NX BELOW floor`, which needs no id anywhere, and the script is gone. The test now fills 96% for such a cluster, where it had 70%, and fails if the import must use ids. At 90% it passed either way.

## What is left

Raising the floors takes some room too: the tester's small cluster was 97% full just after the import.

## Cost

An import into a cluster that is really too small fails only after that wait, and says what it waits for. `--overwrite` takes two requests for a key that exists.

## Tests

`TestABackupFitsIntoAClusterLikeItsOwn`, with and without ids, and `TestALateWriteOfAnImportRevivesNothing`, which fails if the script has no condition. The tester's script passes.

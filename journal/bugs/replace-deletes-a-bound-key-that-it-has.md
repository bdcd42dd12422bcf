# `import --replace` deleted live bound keys that the backup had

**Found by** a tester, which was a model.

**How it showed.** Keys of a prefix were bound to leases outside it, which the exporting user might not read. Nothing had changed since. `--replace` deleted the keys, printed "deleted 0", and exited with 0.

**Cause.** Two. The import deleted each key that the file binds before it knew whether it could put that back, and did not count those. And it had two answers to "does the grant still stand?" where there are three: a holder that the file lacks was taken for one that differs.

**Fix.** Nothing that the file has is deleted beforehand. Each bound key is judged as it is written:

| The grant | Known by | `--replace` |
|---|---|---|
| Stands | The same holder, and the cluster takes the token. Or, where holders cannot be compared, the cluster's key is bound to that lease and token | Puts the key back |
| Has ended | Another holder, no lease, or the cluster refuses the token | Deletes what is in its place, and counts that |
| Unsure | Holders cannot be compared, a lease exists, and the key is not so bound | Leaves the key, does all the rest, and fails with its name |

| Also thought of | Why not |
|---|---|
| Let the token alone decide | Fresh clusters give out the same tokens, so that [binds keys to another's lease](import-binds-keys-to-anothers-lease.md). |
| Take another token for an end | A restored lease has a new token, and still takes its former one. |
| Ask the cluster with a `REG.RESTORE` that never applies | I thought that one would say whether the token holds. It answers before it looks at the lease. |
| Refuse such a file whole | A team that may read only its prefix could never replace it. |
| The cluster's id in the file | It helps no backup that exists. |

Under `--overwrite`, a bound key that the cluster refused for its token was counted as "kept" if the key existed. It now counts as left out.

**Cost.** One or two reads for each key whose holder cannot be compared. A bound collection of over 1 MiB needs room beside its old value, as any other does. A key that has been deleted since, and whose holder the file lacks, is still left out, and counted so.

**Test.** `TestAReplaceDeletesNoBoundKeyThatItCannotPutBack`, which release 8 fails. The tester's script passes.

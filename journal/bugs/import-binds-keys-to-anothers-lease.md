# An import bound one holder's keys to another's lease

**Found by** a tester, which was a model.

**How it showed.** South held a lease in the target cluster, with the token that north had in the backup of another cluster. The import kept south's lease, and bound north's keys to it.

**Cause.** A binding is a name and a token, and tokens of two clusters can be equal.

**Fix.** If the file has bound keys, the import reads each lease after writing it. It leaves out the keys of one that lacks the file's holder.

**Tests.** `TestAnImportBindsNoKeyToAnothersLease` failed before. The script passes.

**Cost.** One read for each lease of such a file, for which the user needs the right.

**What is left.** If the import has a bound key but not its lease, it still went by name and token. That was [mended later](import-binds-to-a-lease-outside-its-prefix.md).

# An interrupted copy from Redis overwrote later writes

**Found by** a tester, which was a model.

**How it showed.** `import --from --replace` was interrupted while its network stalled, and run again to its end. Programs then wrote. The first run's last requests arrived, and put Redis's old values over 400 to 1,100 confirmed writes.

**Cause.** An overwrite or a delete has an id, and no floor. An import of a file [refuses earlier ids](aborted-import-writes-after-the-next.md) before it writes. A copy did not, since "keys from Redis have had no ids": its own earlier run had been overlooked.

**Fix.** A copy that overwrites refuses earlier ids in its scope, with the import's own code.

**Cost.** Retries of other programs' earlier writes within that scope get `IDEXPIRED`, as after an import.

**What is left.** A plain copy still refuses none, so that it disturbs nobody. Its writes are shut out by a floor, but for the few that need an id, such as a large collection's pages. A late one of those applies only to an absent key. That was only read.

**Test.** `TestACopyThatOverwritesShutsOutTheWritesOfOneThatWasCutShort`, in which the late write applied before.

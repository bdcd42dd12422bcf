# A copy of the wrong database succeeds

**Found by** testers, which were models (rows K20 and N22). With the keys in another database, `import --from` printed `copied 0` and exited with 0. It gave no hint if its user lacked `INFO`, or if the keys were on another primary than the one that was named.

**Cause.** Only an empty prefix was refused. The other databases were asked of the first node alone, and an error was dropped.

**Fix.** A copy that finds no key fails. Every primary's `INFO` is read, and is needed.

**Cost.** A script that copies an empty source now gets status 1.

**Test.** `TestACopyOfNothingFailsAndNamesEveryPrimarysDatabases` failed before. Both scripts pass: this one, whose user now lacks a right, and `copy-misses-a-database-on-another-primary`.

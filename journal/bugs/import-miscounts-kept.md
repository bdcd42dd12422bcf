# An import can count its own registers as the cluster's

**Found by** a tester, which was a model. **Open.** No data is wrong.

**How it shows.** 30,000 keys are imported into an empty cluster while its nodes are killed in turn. The import says that it "kept" 1,273 to 2,127 "that the cluster already had", in three of three runs. All 30,000 are there.

**Cause, by reading.** An import writes without ids where it can, so that its receipts take no memory. A write whose reply is lost is sent again, and finds its own register.

**Considered, and not built.** Ids would make the count exact, but [a backup then does not fit](backup-does-not-fit-its-own-cluster.md) a cluster like its own. Counting a register that equals the file's as restored would
make a second import of the same file claim to have restored everything.

**Test.** `test/known/bugs/import-miscounts-kept.sh`, a race.

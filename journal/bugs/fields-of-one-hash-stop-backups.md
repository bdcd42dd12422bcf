# Fields that were chosen to collide stopped all backups

**Found by** a tester, which was a model.

**How it showed.** With 60 fields of 1 MB that have one hash, the export failed, and a node of 256 MiB reached 508.

**Cause.** A dump's cursor was a hash, so a page could not end among members of one.

**Fix.** There the cursor also counts the members passed. That is exact, since pages are of one version. An owner of release 6 would take such a cursor for the end, so before `upgrade finish` only a view gives one.

**Test.** `TestMembersOfOneHashAreDumpedInPagesThatFit`. The script passes.

**The same elsewhere.** A page of `SCAN` never parts keys of one position. It now stops adding dumps at 768 KiB. The names themselves are still unbounded, by reading: that takes a thousand chosen keys of the greatest length for each MiB.

**Cost.** None.

# `import --replace` deleted keys that the exporting user could not read

**Found by** a tester, which was a model, from reading the check.

**How it showed.** A user with `%R~promo:[^_]*` exported `promo:`. The file was not marked `filtered`, so `--replace` deleted `promo:_budget`, which was in no backup.

**Cause.** The export asked for one odd key, in the belief that a pattern which has that has any other. `[^_]*`, `*[^x]` and `??*` all have it. The import checked its own user in the same way.
It also asked only once, of one node, though each node reads its own users file, and that may change during a scan.

**Fix.** `SCAN ... WITH ALL` is refused unless one pattern, a prefix and a star, covers what the scan selects. Every page is asked for so. After a refusal an export goes on without it, and an import stops.
The mark has moved to the file's last line, and is `true`, `false` or absent. A node of release 7 takes the option for a syntax error, which leaves the mark absent, as in older files. That needs `--unfiltered`.

| Also thought of | Why not |
|---|---|
| More sample keys | Some pattern has any finite set of them, and lacks another key. |
| One question at the start | It misses rights that differ between nodes, or shrink later. |
| A page says that it left a key out | That tells a user where hidden keys are. |

**Cost.** Rights that cover a prefix only together, or by an escaped character, count as filtered. A node of release 7 refuses each page once.
At first every `--overwrite` beside such a node needed `--unfiltered`, which `TestBackupsWorkDuringAnUpgrade` caught. It runs `DBSIZE` only for a user who may read every key, so an import now takes that for its answer.

**Elsewhere.** `--from` has the same check of the importing user. Its source cannot be regrid, and Redis's `SCAN` lists keys whatever the user's patterns.

**Tests.** `TestNothingIsDeletedOnTheWordOfAnIncompleteFile` now has a negated class. `TestAnExportIsWholeOnlyIfEachPageWas`, `TestRelease7CannotSayWhatAUserMayRead` and `TestAScanWithAllIsRefusedIfRightsCouldHideAKey` are new.

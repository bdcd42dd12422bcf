# An export of a pattern replaced a good backup with an empty one

**Found by** a tester, which was a model.

**How it showed.** `export --prefix 'promo:*'` exported nothing, replaced the file and exited with 0.

**Cause.** Only imports refused a prefix that selects nothing.

**Fix.** An export does too, before it writes its last line.

**Test.** `TestAPrefixThatSelectsNothingReplacesNoBackup`. The script passes.

**Cost.** The export of a team that has no keys fails.

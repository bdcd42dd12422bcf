# An import during an upgrade repeated a version

**Found by** a tester, which was a model.

**How it showed.** Before `upgrade finish`, `import --overwrite` gave a key a version that the lost cluster had given to another value. Apart from that, `import-takes-an-upgrade-for-finished.sh` showed that a user's missing right to `HLEN` was taken for the finish.

**Cause.** Release 5 lacks `ELSE`, so the import went without it.

**Fix.** Every import now refuses until the finish. An owner of release 6 would also pass old stamps, revive tokens and write pages in place, so no import is safe beside one. The import asks with a `REG.RESTORE ... BELOW 0`, which never applies.

**Tests.** `TestNothingIsImportedDuringAnUpgrade` replaces a test that demanded the opposite. Both scripts pass, the first in both modes. In one run, `upgrade finish` and then the import succeeded on the one node that a `recover` had left.

**Cost.** To import during an upgrade, an operator gives up the way back.

# node-redis's options went through JSON with their old socket settings

**Found by** a tester, which was a model, in [the fix for cloned options](cloned-options-lose-the-package.md). A port that was set after `exactlyOnce` was lost in JSON, so the copy wrote to another cluster.

**Cause.** `toJSON` gave the settings that it had captured. **Fix.** It gives those of its own object. **Test.** "options that have lost the package make no client without it".

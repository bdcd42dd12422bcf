# A test whose tool was missing passed in CI (K94)

**Found by** a reader of the tests, which was a model.

**How it showed.** By reading: without Valkey 9, Chromium, Prometheus, `redis-cli`, a `mkfs` or an example's Redis client, tests skipped. A broken install step would have left CI green.

**Fix.** All of them go through `internal/check/need`, which fails if `CI` is set. `.ci/run` sets it.

**Test.** With Valkey off `PATH`, `TestCollectionsAgainstValkey` skipped without `CI`, and failed with it.

**What is left.** Tests still skip for what `.ci/run` cannot install: root, a kernel's feature, or the history that holds an earlier release.

# Upgrading a package left the old code

**Found by** a tester, which was a model.

**How it shows.** npm says "up to date".

**Cause.** Both releases were 0.1.0.

**Fix.** The packages have the changelog's version, 0.7.0.

**Tests.** `TestAChangedPackageHasANewVersion` failed before. It also compares their code with the last release in `scripts/build-previous-release.sh`. The script passes.

# A new rule in `users.acl` ends the way back

**Found by** a tester, which was a model. **It is open.**

**How it shows.** Before the finish of an upgrade from release 7, a user got `+client|ticket`, as the changelog asked. A node that went back refused the whole file, and exited.

**Cause.** A node takes rules that the previous release lacks, whatever the cluster's protocol is.

**No fix was tried.**

**Test.** [`new-rule-ends-the-way-back.sh`](../../test/known/bugs/new-rule-ends-the-way-back.sh), expected to fail.

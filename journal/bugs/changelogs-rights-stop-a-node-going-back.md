# The changelog's rights stopped a node from going back

**Found by** a tester, which was a model. It added the rights that the changelog listed under "Before you start". No node of release 5 then started.

**Cause.** Release 5 refuses a users file with commands that it does not know, such as `+psubscribe` and `+rename`, and cannot be changed.

**Fix.** The step comes after the finish, before which those commands do not work anyway.

**Test.** None of the project's own, since only the order of two instructions changed. The tester's script reads the changelog.

# A joining node refused ids in an upgrade

**Found by** a tester, which was a model. f835d525 did not have it.

**How it showed.** With credentials and before the finish, a new node started on an empty disk. Writes with ids got the final `ERR the key's owner does not know this command`, even repeats of those that had run.

**Cause.** A node without a map took all owners for its own release, since it "reaches no owner". But a request waits in the router, and left once the map had come, signed with its user.

**Fix.** Until it has a map, a node refuses commands on keys at once, with `CLUSTERDOWN`.

**Test.** `TestNothingIsSentBeforeTheOwnersReleaseIsKnown` fails without the fix. The script passes.

**Cost.** Commands in the last moment before the map are refused, where they waited.

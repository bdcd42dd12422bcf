# A restore dropped channels and teams' limits in silence

**Found by** a tester, which was a model.

**How it showed.** After the manual's steps, a subscriber got a number of 13 digits that nobody had published, which was the state of an absent key. `PUBLISH` failed, and the team had no limit.

**Cause.** Those settings are in the cluster's map, and an export had only keys.

**Fix.** A whole export has them in its last line, under its checksum. It reads them from status, which the reader's password may run, also at nodes of release 8. A whole import adds those whose prefixes the cluster does not name, as it does keys. If it cannot, it fails and names the command. Of a file without them it says so.

They are set after the keys. Limits first would be the safer order for a live cluster, but keys [take more room](../import.md) while they are imported, so a prefix that was nearly full would not go back in. An import of a prefix or of slots is for a live cluster, and leaves settings alone.

**Cost.** Exports have format 7, which release 8's `regrid import` refuses by name; this release's imports into a cluster of release 8. Each whole export asks for one status. The retry window and the number of replicas are still chosen at `regrid init`.

**Test.** `TestARestoreBringsChannelsAndLimitsBack`, which release 8 fails. The tester's script passes, but it would do so for a sentence in the manual too.

# A user with a rate could not export

**Found by** a tester, which was a model.

**How it showed.** With `rate=100` and one key, the export ended with `TRYAGAIN`.

**Cause.** It asks for 16,384 floors, 256 at a time. The first that found no turn within the client's time for retries failed it.

**Fix.** An export repeats any request that is refused for load or an outage, until none has got through for 45 s.

The records also had three of nine exports giving up under faults, with no script or cause. By reading, an outage of one slot for the client's 30 s would do that, and so would eight failovers or competing exports, since a slot's tries had no pause between them. It now has 16, over about 40 s. That run could not be repeated as it was. In a new one, three exports at a time read 96,000 keys beside transfers, through 15 kills and pauses. All 104 succeeded, with every key and the right sum. Release 6 was not run so.

**Tests.** `TestAnExportGoesAtItsUsersRate`, `TestAnExportOutlastsFailoversAndOtherExports` and `TestAnExportThatStandsStillFails`. The script passes.

**Cost.** That export takes 158 s, and uses the user's rate at a node meanwhile. A prefix with a hash tag needs only one floor. An export of a cluster that is down takes a minute to fail.

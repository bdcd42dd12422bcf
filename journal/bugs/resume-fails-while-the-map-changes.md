# `resume` failed just after a power cut

**Found by** `scripts/fleet.sh -n 100 all`, in its first run. Nothing was lost, but the slots stayed down until the command was repeated.

**How it showed.** 98 of 100 nodes were back, and `regrid resume` said "the cluster map keeps changing: try again".

**Cause.** An inspection failed if any node had a later map, which might list nodes that were not asked. But after a power cut the map changes about once a second for some seconds, by the look of the log as the elders demote each other.
With nodes missing, each of the two inspections takes over a second.

**Fix.** An answer also has a hash of its map without the seniority, the overrides and the tickets' secrets. A later revision with the same hash spoils nothing.

**Not taken.** To repeat the inspection would starve in a large cluster, where it takes longer than the gap between revisions. To hash only the fields that the survey reads would be unsafe for the next field that is added.

**Test.** `TestOnlyAChangeOfMembersSpoilsAnInspection`, and the script's row `resume`.

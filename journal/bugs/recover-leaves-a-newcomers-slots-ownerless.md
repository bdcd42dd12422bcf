# Recover leaves the slots that it founds on a newcomer without an owner

Found by a tester (a model). **Open; no fix has been tried.** It is in `test/known`. Nothing is lost, and `resume` or a second `recover` mends it.

**Cause, by reading.** A newcomer enters the map after the nodes were inspected, so its permit names incarnation 0. It shows only where the founders are two fewer than the replicas. A second inspection should mend it.

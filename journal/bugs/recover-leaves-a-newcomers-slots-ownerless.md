# Recover left the slots that it founded on a newcomer without an owner

Found by a tester (a model).

**How it showed.** Three nodes of four were lost while the fourth was leaving, and a new one waited to join. `recover` listed 8,192 slots as starting empty, and exited with 1. They had no owner until `resume`. Nothing was lost.

**Cause.** A newcomer entered the map after the nodes were inspected, so its permit named incarnation 0. It showed only where the founders are two fewer than the replicas, since others need no permit.

**Fix.** If any node was waiting, all are inspected again once it is in the map.

**Test.** `TestRecoverStartsTheSlotsThatItFoundsOnANewcomer` failed before. The script then passed five times of five.

**Cost.** Two more calls to each node. A newcomer that stops just then makes `recover` fail and name it.

# One team's renewals took the room for another's receipts

**How it showed.** Of eight kinds of flood against a prefix's limit, one reached the other team. A user renewed 15,000 leases with UUIDs, at its rate of 20,000 a second, on nodes of 256 MiB.
In 100 s its prefix was at 345% of 16 MiB. The other team was far below its own limit, and got `TRYAGAIN the memory for receipts is full` 13 times. It kept the lease that it held.

**Cause.** A held lease's renewals passed the limit for as long as the register was within its share. Many small registers together take that share down to their own size, for every key of the node.

**Fix.** They stop if receipts have taken the prefix a quarter past its limit, and a node's receipts take more than is still free. That leaves each register a share of a quarter of the memory for receipts.
Lanes that acknowledge go on, since they add nothing in the end. A fixed multiple of the limit would be simpler, but would cost a team with a low limit its leases on an empty node.

**Test.** In `TestOneTeamsRenewalsLeaveRoomForAnothersReceipts`, 1,915 of the other team's 2,000 requests for one lease were refused, and now none.

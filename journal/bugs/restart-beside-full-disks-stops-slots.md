# A restart beside full disks stopped slots

**Found by** five of 104,000 fresh seeds (270009588, 270020669, 270027702, 270046358, 270046774), which a model traced.

**How it showed.** Four real nodes kept three copies, and two had full disks. After clean restarts under writes, one to four slots answered `CLUSTERDOWN` to `GET` and `DEL` in each of five runs, with all nodes up, until a disk got room.

**Cause.** A new link cleared the peer's flags and counted it as alive. Until its first frame, a member at its brim so passed for one with room. The owner proposed growth that the majority refused, and every takeover adopted that state again.

**Fix.** A member's room counts only once it has sent a frame on its present link (`frame.Untold`). A full disk is noted at once, and not at the next tick.

**The first fix was half of one.** It changed only how members are counted once some disk is known to be full. But if an owner's links end and begin one after the other, it keeps its tenure and knows of no full disk. A new story stopped the slot in about one run of ten. Now writes wait while no majority has told of its room. They could not be chosen before those frames anyway, and a refusal would be false in a cluster that has room. That story passes with 400 seeds.

**The simulator's audit was half blind.** It asks whether members would refuse a proposal, but ran before `Change.Sum` was set. So every state counted as one without parts, and no growth of a collection was seen.

**Left.** Nothing withdraws a state that no majority takes, so any other wrong guess of the members' room stops a slot in the same way. Members that grant their owners room, and refuse nothing within it, would end the whole kind.

**Tests.** `TestARestartBesideTheBrimStopsNoSlot`, `TestBrokenLinksBesideTheBrimStopNoSlot` and `TestFullMembersAreOfferedNoLongerCollection`, each with its planted mistake.

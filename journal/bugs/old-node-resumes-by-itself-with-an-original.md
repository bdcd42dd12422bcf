# Under `--automatic on`, a node of release 4 counted an upgraded original

**Found by** reading, as what [the fix for `resume`](old-node-counts-a-superseded-original.md) left. I reproduced it with that script, less its `resume`.

**Cause.** With that setting release 4 goes on with any majority that was once trusted, and needs no permit. It would count a disk in doubt too.

**Fix.** With that setting, and until the finish, a member tells earlier releases that it was once trusted only while its copy is exactly an owner's, which no disk is after a start. Upgraded candidates read the truth from a field that the others skip, so the member can take the slot over itself.

| Also considered | Why not |
|---|---|
| Mark the map both strict and `on`, which release 4 reads as strict | Majorities of old nodes would wait, where there is no upgraded disk to protect. The setting would be lost on the way back. |
| Hide the trust always | Each failover to an old node would fail first, and give its clients errors. |
| Refuse to count for a prepare that skips epochs | Two old candidates would raise the epoch for ever, and one in 4,096 of their duels would pass. |

**Cost.** Only in a mixed cluster with that setting. If a majority needs an upgraded member that has restarted or is behind, an upgraded one must take the slot over. With one upgraded node among three of five, which had missed writes in most slots, all served after 56 s and not 7 s; from release 3, after 85 s.

**Tests.** `TestRelease4ResumesByItselfWithNoUpgradedOriginal`, with the real release 4; `TestEarlierReleasesThatNeedNoPermitCountOnlyAMemberThatHasBeenSwept`. The simulator and the search run no earlier release, so they show only that the rule harms no upgraded node.

This rule [was too narrow](old-nodes-count-several-originals.md). A wider one has replaced it, and the second of those tests.

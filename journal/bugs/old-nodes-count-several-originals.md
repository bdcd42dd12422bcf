# Nodes of an earlier release counted upgraded originals unasked

**Found by** a tester, which was a model, in the first two forms. I found the others while looking for one rule. Each lost acknowledged writes, with no `resume`.

**How it showed.** Upgraded nodes move by `cp -a`. The copies save a write and die, and the originals return beside old nodes.

| Earlier release | Originals | Counted as |
|---|---|---|
| 3, default settings | two of five, restarted | four of five |
| 4, `--automatic on` | one of three, paused | a bare majority |
| 4, default settings | two of three, restarted | every member |
| 4, default settings | two of three, paused | every member |

**Cause.** Those releases take an original for a restarted member. [The earlier fix](old-node-resumes-by-itself-with-an-original.md) hid a member's trust from them only under `--automatic on`, and only if it was not through some ballot.
But every quorum with restarted members allows for only so many old disks, and a paused member is still through its last owner's ballot.

**Fix.** Until the finish, and with any setting, a member that has been away hides its trust from earlier releases until an owner has swept it. It has been away if it has started, or has had no links to a majority of the slot.

A member need not notice its absence, so a second rule does not rest on that. A takeover on an assumption skips at least one epoch. Where an earlier release makes one with no permit (`--automatic on`, or release 3 with five members), a member also hides once its promise is two epochs past its sweep.
This differs from the refusal that was rejected before in that it lasts: later pre-votes fail too, so no epoch rises for ever and no duel gets through.

| Also considered | Why not |
|---|---|
| Hide after some seconds with no owner | It puts a clock into consensus, and a quorum of every member has no grace to outlast. |
| The second rule with every setting | A duel in a plain failover would shut old candidates out, and they skip no epoch when every member is there. |

**What went wrong on the way.** With one upgraded node of three, which had missed 30,000 writes, a power cut then took 85 s to heal and not 4 s. That node left all but two slots at a time to the holder of the registers, which could not count it.
Now a member that hides its trust fetches regardless, and it takes 4 to 5 s.

**Cost.** Until the finish only. If a majority needs an upgraded member that has been away, an upgraded one must take the slot over, and clients of old nodes get errors until it has. Its fetches are then not limited to two slots at a time, which can crowd a narrow link.
Rolling upgrades from both releases and back, with three and five nodes and clients that do not retry, gave no error in 290,000 writes.

A second tester, also a model, measured the cost with default settings, and lost no data in these runs:

| With one node upgraded | Before | Now |
|---|---|---|
| Five nodes return from a power cut | no error | 4% of reads through an old node get `CLUSTERDOWN`, for 2.5 s; on starved cores for 4 to 10 s |
| Three do | healthy after 2 to 5 s | after 18 s |
| Four of five do, from release 3 | they serve after 6 s | they wait for `regrid resume` |
| Of three, an old node is killed as the upgraded one restarts | 0 to 2 errors, within 0.8 s | 118 to 260, for 2.3 to 2.8 s |

By reading, the old candidate finds no quorum and refuses at once, while the upgraded member takes the slots at the pace of idle ones. It might take an old node's pre-vote for a request; that has not been tried.

**Tests.** `TestEarlierReleasesCountOnlyAMemberThatHasBeenSwept`, `TestEarlierReleasesCountNoMemberThatHasBeenCutOff` and `TestAMemberThatHasRunOnCountsForNoAssumptionOfAnEarlierRelease`, each with a planted mistake; `TestAMemberThatHidesItsTrustDoesNotLeaveTheSlotToOthers`.
The first replaces a test that expected no hiding under the default setting. The simulator and the search run no earlier release, so they show only that the rules harm no upgraded node. The scripts of all four forms pass with the real releases.

## What is left

By reading, and not reproduced: under the default setting, an old node still counts originals if they are a majority of the slot, and none of them has noticed its absence. A paused virtual machine might not, if a peer has died in silence meanwhile and another's link is new before that one's has timed out.

That lead is gone: [no old node runs beside this release](../dropping-protocols.md).

# During an upgrade, a node of release 4 counts a superseded original

**Found by** a tester, which was a model. **Mended** in two steps: in release 5 but for [an original that itself ran an earlier release](#what-is-left), and then by [no longer running beside those](../dropping-protocols.md). It is release 4's own [fault](superseded-original-counts-again.md).

**How it shows.** An upgraded node moves by a copy of its disk. The copy and another acknowledge a write, and die. The original starts beside a node that still runs release 4, and a plain `resume` through that one serves the old value.
An original that had also rebooted [counted at upgraded nodes too](upgrade-names-an-original-too-soon.md).

**Cause.** Release 4 knows no supersession, and the upgraded original tells it that it was once trusted.

**A fix that was undone.** During an upgrade each member looked for itself. If one of its own pre-votes found a header that superseded it, it erased its grant. Since that alone races with the old node's campaign, it also refused a prepare that skipped epochs,
as each on an assumption does, until its own pre-vote had heard a majority. That mended the tester's script in three forms, and passed 3,000 seeds and the tests of upgrades. It made worse bugs:

- The fault run of mixed releases never settled after its storm. I had not run it. A tester then found two outages that fit: [takeovers that waited for good](resume-stalls-before-finish.md), and [sound disks that erased their grants](upgrade-erases-sound-grants.md).
- [`resume` salvaged from the original](upgrade-takes-an-original-for-a-copy.md).

| Also considered | Why not |
|---|---|
| Refuse the header that names the electors | The merge has been written by then, above the lost write. |
| Answer each pre-vote with one | Two upgraded nodes would never stop, and of five members the candidate need not be the one with the header. |
| Hide the grant, and not erase it | The member would be named at the next takeover, and count from then on without its writes. |

**Fix.** No permit that could count an upgraded original reaches a node of an earlier release.

- Such a node plans nothing for a slot that some node says it serves. An upgraded node says so of each slot in which it was once trusted, and lists those in a field that only this release reads. The commands look for an upgraded node among their addresses, or name one.
- An upgraded node could still hand out a bad permit, since release 4's account of a slot does not say whom the header names. If only such nodes have the newest header, the permit goes to the upgraded members alone, whose campaigns read the header itself.
- A member puts the naming that its campaign has found into its account, so that `status`, `resume` and `recover` stop counting it.

I first meant to hide the grant from the old node. Its `recover` would then have salvaged slots whose majority was intact.

**Cost.** In a mixed cluster, `resume` and `recover` need an upgraded node, and the upgraded members may have to take all slots over. `resume` may report slots that then stay down, until the original has campaigned for each: 5,000 of 16,384 were left after half a minute.

**Tests.** `TestNoResumeCountsAnUpgradedOriginal` and `TestResumeFindsAnUpgradedNode`, with the real release 4; three cases of `TestResumeTakesARiskOnlyIfToldTo`.

More forms took fixes of their own: an old node [that needs no permit](old-node-resumes-by-itself-with-an-original.md), one that [names the original too soon](old-node-names-an-original-too-soon.md), [several originals or a paused one](old-nodes-count-several-originals.md), and [a finish](finish-excuses-an-original.md).

## What is left

If the original and the rest of a majority run release 4, and the upgraded nodes are down, no code of this release runs at all. Nothing that it could have left in their files helps either:
the original's is from before the copy, and the other's has the header that names the copy, which release 4 ignores. So no fix was possible while the two ran side by side.

With an upgraded node in the majority, such an original is found only if it has not rebooted, and only by an upgraded candidate, since release 4 tells nobody of its grant from an earlier incarnation.

**Since 0.6.0** that state cannot arise. No write is taken until every member's directory refuses release 4, so the original finds no partner there, and this release does not link with it.
`TestAnOriginalOfRelease4NeverCountsAgain` tells the story with the real release 4, and starts the original on both releases. The rules and tests above went with the old protocols.

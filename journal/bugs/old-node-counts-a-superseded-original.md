# During an upgrade, a node of release 4 counts a superseded original

**Found by** a tester, which was a model. **Mended for `resume` with an upgraded original; [the rest](#what-is-left) is open.** It is release 4's own [fault](superseded-original-counts-again.md), and is in `test/known`.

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

**Fix.** Consensus stays as it is, and no permit that could count an upgraded original reaches a node of an earlier release.

- Such a node plans nothing for a slot that some node says it serves. An upgraded node says so of each slot in which it was once trusted, and lists those in a field that only this release reads. The commands look for an upgraded node among their addresses, or name one.
- An upgraded node could still hand out a bad permit, since release 4's account of a slot does not say whom the header names. If only such nodes have the newest header, the permit goes to the upgraded members alone, whose campaigns read the header itself.
- A member that finds itself superseded in that way says so in its account, so that `status`, `resume` and `recover` stop counting it.

I first meant to hide the grant from the old node. Its `recover` would then have salvaged slots whose majority was intact.

**Cost.** In a mixed cluster, `resume` and `recover` need an upgraded node, and the upgraded members may have to take all slots over. `resume` may report slots that then stay down, until the original has campaigned for each: 5,000 of 16,384 were left after half a minute.

**Tests.** `TestNoResumeCountsAnUpgradedOriginal` and `TestResumeFindsAnUpgradedNode`, with the real release 4; three cases of `TestResumeTakesARiskOnlyIfToldTo`.

## What is left

| A node of an earlier release | Why |
|---|---|
| is the original, beside others of its release | No code of this release runs in that majority, so no fix is possible. `test/known` has this form. |
| goes on under `--automatic on` | It needs no permit. By reading. |
| names the original before it has caught up | From then on no header tells of the copy. By reading. |

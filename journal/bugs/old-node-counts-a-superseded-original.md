# During an upgrade, a node of release 4 counted a superseded original

**Found by** a tester, which was a model. It is release 4's own [fault](superseded-original-counts-again.md).

**How it showed.** An upgraded node moves by a clone of its volume. The clone and another acknowledge a write, and die. The original starts beside a node that still runs release 4, and a plain `resume` through that one served the old value.

**Cause.** Release 4 knows no supersession, and the upgraded original told it that it was once trusted.

**Fix.** Until the upgrade is finished, a member looks for itself. If one of its own pre-votes finds a header that supersedes it, it erases its grant. That alone would race with the old node's campaign. So it also refuses a prepare that skips epochs,
as each on an assumption does, until its own pre-vote has heard a majority since it last lost a peer. It promises that epoch all the same, so an ordinary takeover that skipped some passes at its next try.

| Also considered | Why not |
|---|---|
| Refuse the header that names the electors | The merge has been written by then, above the lost write. |
| Answer each pre-vote with one | Two upgraded nodes would never stop, and of five members the candidate need not be the one with the header. |
| Hide the grant, and not erase it | The member would be named at the next takeover, and count from then on without its writes. |

**Cost.** During an upgrade, a resume waits for each member's own pre-vote, and a failover that needs a member with a stale promise takes a second try.

**Left.** An original that itself still runs release 4 has that release's fault. No code of this release runs on either side then.

**Tests.** `TestAnOriginalDoesNotCountBesideANodeOfRelease4`, with that release's binary; `TestInAnUpgradeAnOriginalLooksForItsCopy`, and three planted mistakes. The exhaustive search has no earlier release, so it does not cover this. A third of the simulator's seeds start in an upgrade.

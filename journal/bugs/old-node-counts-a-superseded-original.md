# During an upgrade, a node of release 4 counts a superseded original

**Found by** a tester, which was a model. **Open until the upgrade is finished; one fix was made, and undone.** It is release 4's own [fault](superseded-original-counts-again.md), and is in `test/known`.

**How it shows.** An upgraded node moves by a copy of its disk. The copy and another acknowledge a write, and die. The original starts beside a node that still runs release 4, and a plain `resume` through that one serves the old value.
Until the finish, an original that has also rebooted counts at upgraded nodes too, since [its past](rebooted-original-of-a-clone-counts.md) cannot be sent.

**Cause.** Release 4 knows no supersession, and the upgraded original tells it that it was once trusted.

**What I tried.** During an upgrade each member looked for itself. If one of its own pre-votes found a header that superseded it, it erased its grant. Since that alone races with the old node's campaign, it also refused a prepare that skipped epochs,
as each on an assumption does, until its own pre-vote had heard a majority. That mended the tester's script in three forms, and passed 3,000 seeds and the tests of upgrades. It made worse bugs:

- The fault run of mixed releases never settled after its storm. I had not run it. A tester then found two outages that fit: [takeovers that waited for good](resume-stalls-before-finish.md), and [sound disks that erased their grants](upgrade-erases-sound-grants.md).
- [`resume` salvaged from the original](upgrade-takes-an-original-for-a-copy.md).

| Also considered | Why not |
|---|---|
| Refuse the header that names the electors | The merge has been written by then, above the lost write. |
| Answer each pre-vote with one | Two upgraded nodes would never stop, and of five members the candidate need not be the one with the header. |
| Hide the grant, and not erase it | The member would be named at the next takeover, and count from then on without its writes. |

**Left to try.** The same check, only for a member that still quotes its grant, and with a stored mark in the grant's place that also keeps it from counting as whole. No fix can cover an original that itself runs release 4.

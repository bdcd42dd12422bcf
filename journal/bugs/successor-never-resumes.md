# After a power cut, a thousand slots never serve

**Found by** two storms of `regrid chaos` and `TestTwoVolumesFromBeforeTheGrowthLoseNothing`. All nodes had rebooted, and one or two had old disks. A minute later, 1,032 to 1,680 slots still had no owner. No answer was wrong.

**A wrong guess.** New campaigns get credit before the catch-ups of those that have been won, so I expected tenures that time out. A count of each outcome showed none, but one node failed 11,000 prepares a second.

**Cause.** A candidate that lacks registers leaves the slot to their holder, once two other campaigns are fetching. A successor has no pre-vote, so its epoch lacks the leap that a quorum by assumption needs, and it failed.
The first candidate had the better rank and had not failed, so it began again at once. At best two slots got through in each round. That was always so, and showed once [a step started 1,024 campaigns](../failover.md).

**Fix.** Promises that show a weaker quorum than the prepare allowed for stand as its pre-vote. The candidate prepares again, with the leap. That is what a failure and a new campaign would do, without the gap between them.

**Test.** In `TestManySlotsResumeBesideAMemberThatIsBehind`, 300 slots resume in 0.4 s. They took 5.0.

## The successor had no permit

**Found by** the [release's check](../check-release.md), on the build with that fix. Two of five nodes missed a write to every slot, all lost power, and one disk was emptied. After `regrid resume`, about 5,000 slots came back at 70 a second.

**Cause.** Permits reach the members at different times, and the first to get one campaigns at once. A member that had promised to that campaign took the slot for owned, and dropped its own permit.
When the slot was left to it, it found no quorum. A build that logged a sample of successors' failures had 2,593 without a permit, and 17 with one.

**Fix.** A member keeps a permit unless the slot is served. That is as safe as a permit that arrives late, since its ballot and incarnations void it. The same log then had no failure without a permit.

**Test.** `TestAPermitIsKeptThroughAnothersCampaign`.

| Seconds for the whole story, on shared cores | Before | After |
|---|---|---|
| One disk emptied | 101, 67 | 41, 28 |
| Two | Slots still down after 120, twice | 34, 27, 36, 123 |

The slow run shared its cores with four other clusters, and was not traced. About 10 s of each run pass between the command and its permits.

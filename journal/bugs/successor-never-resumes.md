# After a power cut, a thousand slots never serve

**Found by** two storms of `regrid chaos` and `TestTwoVolumesFromBeforeTheGrowthLoseNothing`. All nodes had rebooted, and one or two had old disks. A minute later, 1,032 to 1,680 slots still had no owner. No answer was wrong.

**A wrong guess.** New campaigns get credit before the catch-ups of those that have been won, so I expected tenures that time out. A count of each outcome showed none, but one node failed 11,000 prepares a second.

**Cause.** A candidate that lacks registers leaves the slot to their holder, once two other campaigns are fetching. A successor has no pre-vote, so its epoch lacks the leap that a quorum by assumption needs, and it failed.
The first candidate had the better rank and had not failed, so it began again at once. At best two slots got through in each round. That was always so, and showed once [a step started 1,024 campaigns](../failover.md).

**Fix.** Promises that show a weaker quorum than the prepare allowed for stand as its pre-vote. The candidate prepares again, with the leap. That is what a failure and a new campaign would do, without the gap between them.

**Test.** In `TestManySlotsResumeBesideAMemberThatIsBehind`, 300 slots resume in 0.4 s. They took 5.0.

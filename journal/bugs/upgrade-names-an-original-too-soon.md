# Before an upgrade is finished, a takeover can name a rebooted original too soon

**Found by** a tester, which was a model. It is one form of [an original that counts during an upgrade](old-node-counts-a-superseded-original.md).

**How it shows.** All nodes run the new release, with no `upgrade finish`. One moves by `cp -a`, and the copy acknowledges writes with another. The original is started again, and reboots. The power fails during the takeovers of all three,
and plain `resume` follows. 21 and 24 of 8,000 keys had their old value, in two runs at e25f6ac; 7,129 at ed6bd44. After a finish none did.

**Cause.** Until the finish an answer did not carry a disk's past, so the candidate could not see that the original was superseded. It named it before it had caught up, and from then on no header told of the copy.

**Fix.** The past is always sent. It had been held back in the belief that earlier releases cannot be sent it, but both skip whatever follows a message's last field. I had set out to send it only where a link shows the new release, which no link does.

Their owners name a member before it has stored anything. So until the finish a disk also remembers the incarnations that made no commit, or it could pass for superseded.

**Cost.** Until the finish, 40 reboots between a naming and its grant cost a disk its vote even if they make no commit.

**Tests.** `TestAnOriginalIsSupersededDuringAnUpgradeToo`, which replaces a test that expected the fault; two more cases of `TestASupersededOriginalNeverCountsAgain`; the search's world "an upgrade"; a planted mistake for each of those two;
`TestUntilAnUpgradeIsFinishedAFileRemembersIdleIncarnationsToo`. The tester's script lost 6,767 keys just before the fix, and none since.

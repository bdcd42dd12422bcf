# Before an upgrade is finished, a takeover can name a rebooted original too soon

**Found by** a tester, which was a model. **Open**, as one form of [an original that counts during an upgrade](old-node-counts-a-superseded-original.md).

**How it shows.** All nodes run the new release, with no `upgrade finish`. One moves by `cp -a`, and the copy acknowledges writes with another. The original is started again, and reboots. The power fails during the takeovers of all three,
and plain `resume` follows. 21 and 24 of 8,000 keys had their old value, in two runs at e25f6ac; 7,129 at ed6bd44. After a finish none did.

**Cause, by reading.** Until the finish an answer cannot carry a disk's past, so the candidate cannot see that the original is superseded. It names it before it has caught up, and from then on no header tells of the copy.

**Left to try.** Send the past to a peer whose link shows the new release.

**Test.** `test/known/bugs/upgrade-names-an-original-too-soon.sh`, a race.

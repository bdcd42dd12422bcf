# A node whose uplink had once been narrow never got its slots back

**Found by** a tester, which was a model. [The fix for narrow uplinks](narrow-uplink-keeps-its-slots.md) had caused it.

**How it showed.** An uplink of 50 Mbit/s fell to 8 for 6 s, under values of 1 MB. A minute later its node still owned nothing, also after a restart. There were no errors.

**Cause.** A frame of 200 ms barred the node, but only one of 100 ms cleared it. The size only grew, and outlasted the node's run.

**Fix.** Both take 200 ms. The size is that of the last slow frame, halves each minute, and is forgotten when the node restarts.

**Test.** `TestAnUplinkThatIsMendedButNotFastGetsItsSlotsBack`. In the tester's script the slots were back after 2 and 4 s.

# `status` called members with slow disks untrusted

**Found by** a tester, which was a model, once: with three of five disks slow, two nodes were "untrusted" in about 3,900 slots each.

**How it showed.** With three file systems frozen for 1.3 s at a time, four of six calls of `regrid status` said so. No node had restarted.

**Cause.** No vote was lost. An owner trusts a member once that has quoted its grant, which it does after a sync. A stalled node hands its slots over, and the new owner has then had no answer from the members that its takeover did without. The report did not tell "has not said" from "has none".

**Fix.** Such a member is *behind*, if it runs as the incarnation that the header names. Whether a slot is degraded has not changed.

**Tests.** `TestAMemberWhoseDiskStallsThroughATakeoverIsNotReportedAsUntrusted`, and `TestAMemberThatHasYetToAnswerANewOwnerIsBehind`.

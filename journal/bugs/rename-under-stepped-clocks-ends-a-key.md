# RENAME and COPY worked the expiry out anew

**Found by** testers, which were models.

**How it showed.**

| Script | |
|---|---|
| `rename-under-stepped-clocks-ends-a-key` | A key with `EXAT` that was renamed while the clocks were stepped ended that much early or late. |
| `promo-admits-a-rider-again-at-its-end` | A copy ended up to 250 ms before its source, so the promo admitted riders again. |
| `renames-keep-an-expired-key-alive` | Each rename added a margin. |
| `rename-is-refused-after-a-power-cut` | A key whose expiry had two ends could not be renamed, even with a day left. |

**Cause.** The target's expiry was set as a client would set it, from the time that the source showed.

**Fix.** The target gets the source's whole expiry: its term, deadline and doubts. A term goes by its slot's clocks, so it holds for any key there. No format changes.

**Tests.** `TestAKeyThatIsRenamedUnderSteppedClocksKeepsItsEnd`, `TestACopyEndsAtTheSameMomentAsItsSource`, `TestRenamesDoNotKeepAKeyAlive` and `TestARenamedKeyKeepsBothEndsOfADisputedExpiry`. The four scripts pass.

**Cost.** By reading: an expiry of format 5 is dated key by key, so a returning member cannot settle its copy's dispute. That copy stays overdue until its countdown ends.

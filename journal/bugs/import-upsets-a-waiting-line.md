# An import upset the order of a waiting line

**Found by** a tester, which was a model.

**How it showed.** After another team's import, a waiter that had been passed returned to the back. With `--overwrite`, newcomers passed a punctual one.

**Cause.** A ticket's number is the line's version modulo 36^6, which the import's jump wraps. And the line was overwritten like any key.

**Fix.** A returning waiter goes behind only those that have returned too and are older, counting back from the next number. An import never replaces a line that exists.

**Weighed, and not built.** Numbering a ticket after the line's last would give a newcomer the ticket of a passed waiter that is yet to return.

**Tests.** `TestOrderOutlastsAJumpOfTheNumbers` and `TestAnImportLeavesAWaitingLineAlone` each fail without their half. The script passes in both modes.

**Cost.** None.

**What is left.** Two waiters that joined on either side of one import, and are both passed after a second, may return in either order. Both still come before all who were not passed.

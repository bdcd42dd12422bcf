# `resume` lost a write although no volume was reverted

**Found by** a tester, which was a model (row 10 of the known bugs).

The cause and the fix in the store are those of [the zeroed sector](zeroed-sector-passes-for-torn.md). With strict, `resume` is routine, so it says for each group of slots who is missing, who is in doubt and why, and how many old disks it would survive.
It needs `--accept-data-loss` if the majority has a disk in doubt, or a copy that shows a loss. Directories that were only moved need no flag, as before.

Status had its own copy of these rules, which went by the header most like the map's. It advises from a dry run of package `rescue` instead, and each step that can lose writes says so. That costs a call to every node for the slots that are stuck.

**Tests.** `TestResumeTakesARiskOnlyIfToldTo`; `TestTheCommandThatIsAdvisedFreesTheSlot`, over every mix of eight states of five members.

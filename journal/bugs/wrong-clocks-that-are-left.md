# What wrong clocks can still do to an expiry

**Found by** a tester, which was a model, on the fixes for [deadlines with a spread](fast-clock-stays-in-the-deadline.md) and [with a shift](corrected-clock-loses-live-keys.md).

## Mended

| How it showed | Cause and fix | Test |
|---|---|---|
| All clocks were an hour fast for a moment, and right after a power cut. A backup's keys were an hour late. | A dump added the shift even where the cluster had dropped it. | `TestABackupHasNoShiftThatAPowerCutHasUndone` |
| The greatest `PXAT` had no expiry in a backup. | The sum overflowed. | The same |
| Clocks were put right before `upgrade finish`, or on a full node, and a later power cut ended the keys. | Nothing looked again once the shift could be stored. Tidying now does, every two seconds. | `TestAShiftThatCannotBeStoredYetIsLookedAtAgain` |
| All booted an hour slow, and a write made its key late by the outage. | The write settled the countdown by clocks that showed an outage of less than none. It now keeps the mark. | `TestAWriteKeepsTheOutageOpenWhileTheClocksDenyIt` |

## Open

Each has a script in `test/known/bugs`.

| Script | How it shows | Why it is open |
|---|---|---|
| `step-after-a-cut-ends-keys` | Keys are set under slow clocks and outlive a power cut. They end early when the clocks are put right. | Machines that boot with the time at which they went down, and are then put right, look the same from inside. There the step is the outage, and must count. To seal the keys sooner would also make fast clocks at a boot final. |
| `export-has-the-fast-clocks-deadline` | An export while no majority of clocks agrees has the later clock's deadline for keys that were set meanwhile. | The sooner one could lose the key, and a refusal would stop backups. Its import may also wait for as long as that clock was fast, since the file's bound on ids must cover those that the clock let run. |
| `wide-deadline-refuses-for-life` | A power cut comes before such a deadline is narrowed. The key gets `TRYAGAIN` for as long before its end as the clocks were apart. | A day-slow clock and an outage of a second look like a day-fast clock and an outage of a day. Before the spread, the second served expired keys. |
| `dated-key-is-refused-after-a-step` | A key that was written while its age was unknown gets `TRYAGAIN` after a forward step of all clocks, though a member has dated it since. | A date does not say whether it comes from that member, so the mark stays. No fix was tried. |

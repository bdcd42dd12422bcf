# A second restore of one backup repeated fencing tokens

Found by a tester, which was a model: row 18 of the list of known bugs.

## How it showed

A backup was imported, the cluster gave out token 4294967298, and was lost. The same backup went into a new cluster, whose first token was 4294967298.

## Cause

The floor after an import was the file's highest version plus 2^32. That margin was meant for all changes since the export, but an import spends it at once, and the file cannot know of that.

## Fix

Time is all that two clusters share. The floor follows a line that rises by 4,096 for each millisecond since the start of 2027, by the cluster's clock. So a later import sets a higher floor, whatever its file.
The floor must also be 2^32 above the file's highest version. Just after an earlier import the line is not that far yet, and the import waits for it, for 17.5 minutes at most.
A file with versions that were forced above the line is [refused, unless the operator says how high to start](high-versions-still-lower-tokens.md). The line stops well below the highest version, so a wrong date cannot prevent the next backup.

## What failed

The first fix added the file's *age* to the old floor, to keep versions small. A second tester, also a model, broke it in two ways within ten minutes.

- An older file now gave a higher floor. Import yesterday's backup, lose the cluster, restore today's, and tokens fell, for a day. That order had been right before the fix. I had checked only newer before older.
- The age counted from `latest_id_unix_ms`, which is a quarter of the retry window after the export, so imports within that time had the same floor. I had taken the tokens of that time for negligible. The export's time is now the earlier of that and `started`.

The second fix had the line, and gave a lead to any file that needed one. I took what was left for a limit, and wrote a script to show it: import A, export B, import B, and then import A elsewhere, where tokens were lower by 2^32.
But a wait mends that, and the project's rule is to pay for right answers with time.

Two other ways were thought through:

| Floor | Trouble |
|---|---|
| The greater of the old floor and the line, as the first tester suggested | An export that follows a restore is at the line already. Its floor is then flat until the line has risen by 2^32, and two imports in that time repeat again. |
| The line alone | It would be right in every order. But a restored register jumps to its slot's floor only if that is 2^31 above it, which is how a node tells an import from ordinary deletes. |

## A cluster whose clock is wrong

The line went by the cluster's clock alone, so a later cluster that was behind repeated tokens in silence. The importing machine's clock is now a second witness.
An import waits out up to a minute between them, before it writes if the cluster is behind, and before it sets the floor if it is ahead.
Beyond that, a cluster that is behind is refused without `--after`, and one that is ahead prints the number for the next import.

Taking the later of the two clocks would need no refusal, but one wrong laptop would then put the floor off the line unasked. `TestAClusterWithAWrongClockRepeatsNoToken` failed in all three cases before.

## What is left

- One register would have to average over 4 million changes a second, from one import to the next, or the clocks be wrong: those of the later cluster and of its importing machine both behind, or both ahead at the earlier one.
- Versions that a writer has forced above the line are covered only by files that hold them. No other file can know of them.

## Cost

Versions after an import are large: 1.3 × 10^14 for each year since the start of 2027. Scripts [used to round them](scripts-round-imported-tokens.md) from 10^14.

A restore of a file that was exported after another restore starts no sooner than 17.5 minutes after that one, and says so. A drill that moves data through several clusters meets this.

## Tests

`TestASecondRestoreOfOneBackupRepeatsNoToken` ("token 4294967297 follows 4294967297" without the fix), `TestALaterImportSetsAHigherFloor`, which fails on the first fix too, `TestAnImportSetsNoFloorThatALaterOneWouldBeBelow`, which fails on the second, and `TestNoDateSpoilsTheFloor`. The testers' three scripts pass.

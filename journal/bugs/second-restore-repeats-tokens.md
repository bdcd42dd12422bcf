# A second restore of one backup repeated fencing tokens

Found by a tester, which was a model: row 18 of the list of known bugs.

## How it showed

A backup was imported, the cluster gave out token 4294967298, and was lost. The same backup went into a new cluster, whose first token was 4294967298.

## Cause

The floor after an import was the file's highest version plus 2^32. That margin was meant for all changes since the export, but an import spends it at once, and the file cannot know of that.

## Fix

Time is all that two clusters share. The floor also rises by 4,096 for each millisecond from the export to the import, by the clusters' clocks. The export's time is the end line's
`latest_id_unix_ms`, or in the oldest files the header's `started`. The addition stops at half of the room that is left below the highest version, so a wrong date cannot prevent the next backup.

## Options

| Floor | Trouble |
|---|---|
| The greater of the old floor and Unix microseconds, as the tester suggested | An export that follows a restore is at that line already. Its floor is then 2^32 above it for 71 minutes, in which two imports repeat again. Every version would also have 16 digits, and Lua prints 14. |
| The line alone | Right for any order of imports, but it gives up the margin, and so trusts the new cluster's clock even in a first restore. |
| **The old floor, plus the file's age** | See below. |

## What is left

- One register would have to average over 4 million changes a second, from one import to the next.
- Each import must add 2^32, and an older file cannot know how many imports have followed it. Time pays for one in 17.5 minutes. So import A, export B, import B, import A can still go back, if it all takes less than that.
- Lines that are cut out of a file, with no header or end line, have no date. They lack its highest version too.

## Cost

Larger versions: 3.5 × 10^11 more for each day of a backup's age. After 280 days they pass 10^14, from where a script's `tostring` rounds them, as in Redis.

## Tests

`TestASecondRestoreOfOneBackupRepeatsNoToken` ("token 4294967297 follows 4294967297" without the fix) and `TestTheFloorRisesWithTheAgeOfAFile`. The tester's script passes.

# Deadlines in a backup after a step of the clocks

**Found by** the project's own records. A tester, which was a model, showed the second case.

## A key that the cluster still served was gone in its backup

**How it showed.** A key got its `PXAT` under clocks that were an hour slow. Once they were right, the cluster counted it down as before, but its dump had a deadline in the past.

**Cause.** A dump [kept a deadline that the client gave](import-moves-a-quotas-end.md), even one that the key had outlived.

**Fix.** It keeps that deadline only while it is still to come, and otherwise has the countdown's end. A deadline that is still to come is restored as it was given, so that key then ends at the time that its client named.

**Test.** `TestABackupKeepsAKeyWhoseDeadlineCameFromSlowClocks`.

**Cost.** For such a key `PEXPIRETIME` is later after an import.

## An `EXAT` from format 5 moves with the step: no fix is possible

| | Before the finish | Then | Its end in a backup must be |
|---|---|---|---|
| 1 | `PX 60000` at the time T | The clocks step an hour ahead | T + 60 s and an hour, or the key is lost |
| 2 | `PXAT` T + 60 s, by clocks that are 250 ms slower still | They step to the same time | T + 60 s |

Format 5 stores the same bytes in both, as `TestFormat5StoresALengthAndADeadlineAlike` shows, and afterwards all clocks read the same. The later end loses nothing, so it stays. The script, which demands the other, was not run again.
A file with both numbers would keep `PEXPIRETIME`, but the restored key must still end at one of them. It would also be a format that release 6 cannot import. It was not built.

## The later deadline beside one wrong clock

[That argument](wrong-clocks-that-are-left.md) was read again, and holds. Each of the two nodes sees only that the other's clock is an hour from its own, and the exporter's clock may be either of theirs. To fail the export would give no backup at all where this one only ends some keys late.

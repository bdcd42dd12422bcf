# A flipped bit in an export was imported

The manual admitted it, and a tester, which was a model, wrote the script: the first half of row 19 of the list of known bugs.

## How it showed

One bit turned a balance of 1000 into 9000. `import --check` and `import` both passed it.

## Cause

The file had no checksum, so that it could be edited.

## Fix

Format 3 has a `crc32` on each register's line and on the end line. One sum for the file would have failed for every `grep` with `--partial`, just where a single key is brought back, and could not name the line.
It covers the line's meaning and not its text, so files still survive `jq`, UTF-16 and CRLF. A line without it is taken as it is: that is how old files import, and how a line is edited.
Damage cannot remove the field, since a misspelt name is an error.

The header has no sum. Its date is used only if the end line has none.

## Cost

About 19 bytes a line. A program that edits exports must drop the field from the lines that it changes. Earlier releases' `import` refuses the new files, so keep the new binary for that.

## Tests

`TestNoFlippedBitChangesWhatIsImported` flips each bit of a file in turn, and fails without the check. `TestTheChecksumIsAsDocumentedAndCanBeLeftOut` has sums from Python's zlib. The tester's script passes.

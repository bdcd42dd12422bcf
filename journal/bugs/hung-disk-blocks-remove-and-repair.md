# One hung disk blocked `node remove` and all repair

Found by a tester, which was a model: the first part of row 49 of the list of known bugs.

## How it showed

The disk of n5 was frozen, and its process ran on. `node remove n5` moved all its slots, and never ended. Status said only that a change to the map had not reached every node, which "passes by itself".
A node that then died was not rebuilt.

## Cause

A node wrote a new map to its identity file before it used it. So n5 reported the old revision for as long as its disk hung, and the steward, rightly, draws no conclusion from a survey with such a node in it.

## Fix

A newer map, or a loss, takes effect at once, and is stored in the background. That was already so on a full disk: after a restart the node is behind, as if it had been down. What is promised to be stored still
waits for the disk, in the caller's own goroutine: `--lost`, permits and the setting of `resume`. A claim, a first map and a new version are still stored before they count.

The report's other idea was to leave nodes that own nothing out of the count. That passes its script, but not with the hung node as the steward, which would block in the same write while it still answered greetings.

Two smaller parts:

- A move toward a stalled disk cannot end, so it no longer holds up the next repair. It was already so for a silent node.
- Status timed only commits, so a disk that hung in its upkeep was not named. It now counts that too.

## Cost

A crash in the moment after a change leaves the node with the map before it, until gossip mends that.

## Tests

`TestAStewardWhoseDiskHangsStillFollowsAndChangesTheMap` puts a named pipe in the file's place, and hangs without the fix. Also the case "a move toward a hung disk" of `TestRepairIsPacedAndHeldBackInAnOutage`, and
`TestADiskThatHangsOutsideACommitIsReported`. The tester's script passes. Three tests that read the file, and run no background writer, now flush it first.

# A failed `upgrade finish` wedged the way back

Found by a tester, which was a model: the last part of row 49 of the list of known bugs.

## How it showed

Two disks stalled, `finish` failed, and all nodes went back to release 3. They started, and said `Healthy`, but the map could never change again: "format 2 is not known to this release".

## Cause

The failed write to the map's register had reached one disk, and the next owner completed it. What keeps an old release out is the format of the identity file, and no node had got that far.

## Fix

No write's outcome is certain, so the way back is closed first. Every node stores its identity file in the new format, with the old map in it, and only then is the register written. So an old release
either refuses to start, or has a register that it can read. Both errors of the command say where things stand, and status names the nodes that cannot go back.

Taking the marks back after a failure was considered. It is not safe: another `finish`, earlier or at the same time, may have written the register.

## Cost

A `finish` that fails in its first step leaves some nodes unable to go back. They still run at the old version, beside nodes that have gone back.

## Test

`TestFinishWritesNoMapUntilNoNodeCanGoBack`; without the fix the register has version 5 while a node has not stored anything. In the tester's script release 3 now refuses the one directory that was marked, which the script accepts.

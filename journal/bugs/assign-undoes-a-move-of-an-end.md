# `Assign` undid a move of an end

**Found by** a tester, which was a model, by reading.

**How it showed.** A driver's key had no hash tag, so the minutes had a copy outside the prefix. `PERSIST` took the end from the count, and a write changed the copy. The next `Assign` gave the count the copy's end again, at which the driver would have started from 0.

**Cause.** Two keys were both true, and the script guessed from a note which had changed. Five earlier bugs of `Assign` had that cause too.

**Fix.** There is one place. `Assign` takes in whatever is new outside, once, and deletes the copies and the note. A count that exists keeps its end.

**Cost.** Callers with release 6's recipe can no longer run beside new ones, and a reset of the copy resets nothing. The tests of those two went with the code.

**Test.** `TestAssignUndoesNoMoveOfAnEnd` failed before, with the end back after `PERSIST`.

A second model checked the changed tests. They are as strict for what remains. The test of a clock's step now wants the time that is left, since the key moves, and a step of an hour falls far outside its range.

# A returned node gets no share while a growth is held

**This is open.** **Found by** a tester, which was a model, behind [the fix of repairs](held-growth-spoils-a-repair.md). After the repair the dead node returned, and held no slot, while the others stayed at 82%.

**Cause.** `room.Reckon` turns to the interim layout only while some slot lacks a copy. There was no time to try a fix.

**Test.** `test/known/bugs/returned-node-gets-no-share-in-a-held-growth.sh`.

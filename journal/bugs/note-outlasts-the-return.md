# A note of absence outlasted the return

**Found by** a review, and shown by a tester. Both were models.

**How it showed.** Two members came back over 100 Mbit/s with 200 MB to catch up. Five seconds later two others died, and most slots waited for `resume --accept-data-loss`.

**Cause.** The two headers that end a note waited for the credit of every member's link, and the catch-up of the returned members kept theirs used up.

**Fix.** A note's headers wait only for the credit of the members that it does not call away. Those three choose them. To exempt them from all credit would let 32,768 headers flood a thin link between two that stayed.

**Cost.** The catch-up begins behind those headers.

**Test.** `TestANoteEndsBeforeANarrowCatchUp` still had notes after a second before.

# At a limit, an idle consumer got `OOM`

**Found by** a tester, which was a model.

**How it showed.** With the memory at 100%, `BLPOP q 0.5` on an empty queue waited at a node. Through the agent about every other one got `OOM` at once, as did `LPOP`. So it was at a prefix's limit, and on full disks. Pops that found an element worked.

**Cause.** regrid's clients first pop under an id. On an empty key that leaves a receipt, and frees nothing. Three rules let such a receipt pass, each with its own list of commands: two knew only deletes, and the third no blocking pops.

**Fix.** All three ask `onlyRemoves`. A move between lists counts only if it has changed nothing, since a list that is rotated under ever new ids would otherwise take a prefix past its limit.

**Test.** `TestPopsOfNothingAreAnsweredLikeDeletesAtEveryLimit`.

**Left.** From 105% such a pop is refused, as the delete of an absent key is: the rest of the room is for the deletes that free some.

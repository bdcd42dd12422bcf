# New followers failed others' scripts

**Found by** a tester, which was a model. On nodes 80 ms apart, three followers listed 60 MB each, and small scripts on other keys got 9 to 11 `TRYAGAIN`s.

**Cause.** While an owner's window is full, it puts costly operations off, and any script counts as one. Each listed slot had a turn of its own, so a script waited behind hundreds.

**Fix.** Scans and reads of prefixes together get every other turn.

**Test.** `TestListingsTogetherGetEveryOtherTurn`. The script had no error in 242 scripts.

**Cost.** Beside a flood of costly operations, listings get half of the turns however many they are.

# Eleven fresh seeds of the simulator fail

**This is open.** **Found by** a developer, which was a model. Ten of about 104,000 fresh seeds failed on ad7a262b, and 63032746 in an earlier run. No fix was tried. But for that last seed, it is not known whether the system or the simulator is wrong.

| Seed | Failure | What the trace shows |
|---|---|---|
| 270038398 | Unsafe: a follower ends with a key that is gone | Seven of its reads were refused as overloaded, so it may only be late. A missed deletion is not ruled out. |
| 270009588 | Unsafe: an owner proposes what it knows that no majority has room for | It has just taken the slot over, and neither member seems to take the state. |
| 270000601, 270009694 | A member stays behind | It never stores the repair that it is sent. A guess is that it lacks room. |
| 270027702, 270046358, 270046774 | A slot is not served | Probably the system: a majority keeps differing from the sweep. Lack of room is a guess, and equal ballots with different contents are not ruled out. Each run has a move and a full prefix. |
| 270020669 | A read gets no result | Not traced |
| 70054379 | A read takes 1.69 s | Not traced |
| 70058390 | A narrow route still holds a frame | Not traced |
| 63032746 | A move never gains its new members | It seems to be the simulator's mistake: `retire` puts back the id of a machine whose twin has had its disk replaced. |

**Test.** `test/known/bugs/fresh-seeds-fail.sh`.

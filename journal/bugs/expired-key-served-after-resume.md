# After `resume`, expired keys were served while a member was away

Row 20 of the list of known bugs, reproduced by a tester, which was a model. It is [the same bug](expired-key-served-while-one-is-away.md), with an operator's `resume` in place of the grace.

Its second fix mends this too, and the script passes.

# `EXPIRE ... GT` could shorten a key whose end was in dispute

**Found by** a tester, which was a model, by reading the [second fix for late expiries](expired-key-served-while-one-is-away.md#the-second-fix). I reproduced it in the register's harness, and not on real nodes.

**How it showed.** A key has 20 s left by the time of day and 60 s by its countdown, while a member is away. `EXPIRE k 40 GT` gave 1. If the clocks were fast and the countdown right, that cut its life by 20 s.

**Cause.** `PTTL` shows the sooner of the two ends, and `GT` and `LT` compared with that.

**Fix.** The rule for overdue keys holds here too: an answer that would be wrong in either history is refused. That is so only for a time between the two ends, also inside a script.

**Test.** `TestAnExpiryIsComparedWithADisputedOneOnlyIfBothEndsAgree` failed before.

The same tester judged the simulator looser, since it took any `TRYAGAIN` text for a refusal. It takes only that of an overdue key, and only for keys that can have an expiry.

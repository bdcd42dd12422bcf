# After a power cut, one write kept an expired key alive after every member was back

Found by a tester (a model).

**How it showed.** Four of five came back from a power cut, and a counter got an `INCR`. After the fifth had returned it was still served, with an `EXPIRETIME` 29 s in the past.

**Cause.** The write sealed a time left that had missed the outage, and the new state had an exact date.

**Fix, tests and cost** are those of [expired keys that were served while a member was away](expired-key-served-while-one-is-away.md#the-second-fix). The write marks the head, and the key is refused from its deadline on.

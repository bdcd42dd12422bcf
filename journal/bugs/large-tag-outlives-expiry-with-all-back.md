# After a power cut with all members back, expired keys of a large hash tag were counted on

Found by a tester (a model).

**How it showed.** 400,000 counters under one tag expired during an outage. Thousands of the first `INCR`s counted on from the old value, and those keys then stayed.

**Cause.** A slot serves while its questions about ages are still being asked, a page at a time. Until the last answer the deadline was ignored.

**Fix, tests and cost** are those of [expired keys that were served while a member was away](expired-key-served-while-one-is-away.md#the-second-fix): a member that has yet to be asked is like one that is away, so such keys get `TRYAGAIN` meanwhile.

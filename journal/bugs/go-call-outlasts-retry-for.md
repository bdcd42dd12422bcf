# A call with a `RetryFor` of 1 s took 7 s

**Found by** a tester, which was a model (row 40 of the known bugs).

**Cause.** The clock started after the first attempt, the second ignored it, and each lasted until its connection was dead.

**Fix.** A call has one deadline, from its start. Nothing is first sent after it, and an attempt at a silent node ends then. The connection's watchdog sees to that, so a call needs no timer. The script now ends after 1.0 s.

**Test.** `TestRetryForEndsAnAttemptAtAFrozenNode` and `TestNoAttemptBeginsAfterRetryFor`.

**What I rejected, and got wrong.** Ending every attempt at the deadline would turn a refusal that is a millisecond away into `ErrUnknown`. So one at a node that is not silent may finish.

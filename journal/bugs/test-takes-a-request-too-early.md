# A test took a request before it had been submitted

`TestAPlainCommandWaitsNoLongerThanTheDeadlineFromTheLastSuccess` panicked once under the race detector. It waited until its bytes had been counted, and then took the first request. But a worker counts before it submits.
The rig has `awaitInput` for just that. This test and three others of its file now use it. The product was not at fault, and no limit has changed.

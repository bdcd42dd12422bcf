# Python loses an alarm's error in a finalizer (open)

**Found by** a tester, which was a model (row K62). It is the rest of [an earlier bug](alarm-is-swallowed.md).

**How it shows.** A handler raises `TimeoutError` at a random moment, and about one in a hundred never reaches the program.

**Cause.** The handler was made to note its stack. A few alarms landed in the package's `close`, around which redis-py has an `except OSError`, or in redis-py's metrics. Nearly all landed in a `__del__` of redis-py's.

**Fix, for `close`.** The error is carried past redis-py. `test_so_does_one_in_a_close` failed before.
After that, 38 of 2,938 were lost: 36 in a `__del__`, one in an import and one in a generator. redis-py alone lost 8 of 9.

**What no package can mend.** CPython discards an error that leaves a finalizer. A program without redis-py goes on too, if its alarm lands in a `__del__`. The collector may run any object's finalizer within a call, and one that catches the error, as redis-py's do, leaves no trace.
So a call with such an alarm looks to the package like one with none. To see it, the package would have to replace the program's signal handlers.

**Not built.** To remove redis-py's finalizers would make it rarer, but a forgotten pipeline would then keep its connection.

**Test.** `test/known/bugs/python-loses-an-alarm.sh`.

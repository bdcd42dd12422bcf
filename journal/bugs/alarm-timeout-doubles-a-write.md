# An alarm that raised TimeoutError made redis-py send a write again

**Found by** a tester, which was a model. A program limited its calls with `SIGALRM`, whose handler raised the built-in `TimeoutError`. With default settings and no fault, 12 of 420 `INCR`s counted twice.

**Cause.** That class is also a socket's timeout. redis-py took it for one, and its default `Retry` sent the command again, which got a new id. [Narrowing the retry](retry-on-error-doubles-a-write.md) had kept that class.

**Fix.** The package's socket never fails while a reply is owed, so an `OSError` then is the program's own, and is raised as it was. No `Retry` takes an `OSError`, so one that lands outside the read passes too.
The write's outcome is then unknown, as after any cancelled call.

**Left.** An alarm that lands while the package waits for a node is taken for that node's silence. The write goes on under its id, and counts once, but the alarm is lost. An exception of the program's own class is not.

**Test.** `test_an_alarm_that_raises_an_os_error_sends_no_write_again`.

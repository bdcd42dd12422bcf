# Python's package swallowed an alarm that landed while it waited for a node

**Found by** a tester, which was a model, and left as a lead. The developer, a model too, reproduced it.

**How it showed.** A signal's handler raises `TimeoutError` or another `OSError`, to end a call that takes too long. The call went on, and the caller never saw the error. No reply was wrong.

**Cause.** The package took every `OSError` for its socket's, and tried again.

**Fix.** The package acts only on its own `Trouble`, which a wire makes of its socket's errors. An error with a handler's frame in its traceback is not the socket's.
Such an error is carried past redis-py's own `except OSError` around connecting and reading. A subscriber that is interrupted keeps its command, and drops a link that is half set up.

To know the socket's errors by the module that raised them would fail with gevent or a connection class of the user's, and would then stop failovers.

**Test.** `test_an_alarm_in_a_wait_reaches_the_caller` and `test_a_subscriber_goes_on_after_an_alarm` failed before.

**What is left.** redis-py still swallows one that lands within its own few lines around a send or a pool's check, where nothing waits and nothing has been sent: about one in 15 of the alarms in calls of a millisecond, where it had been over a third.

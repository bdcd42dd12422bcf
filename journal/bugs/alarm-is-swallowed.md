# Python's package swallowed an alarm that landed while it waited for a node

**Found by** a tester, which was a model, and left as a lead. The developer, a model too, reproduced it.

**How it showed.** A signal's handler raises `TimeoutError` or another `OSError`, to end a call that takes too long. The call went on, and the caller never saw the error. No reply was wrong.

**Cause.** The package took every `OSError` for its socket's, and tried again.

**Fix.** The package acts only on its own `Trouble`, which a wire makes of its socket's errors. An error with a handler's frame in its traceback is not the socket's.
Such an error is carried past redis-py's own `except OSError` around connecting and reading. A subscriber that is interrupted keeps its command, and drops a link that is half set up.

To know the socket's errors by the module that raised them would fail with gevent or a connection class of the user's, and would then stop failovers.

**Test.** `test_an_alarm_in_a_wait_reaches_the_caller` and `test_a_subscriber_goes_on_after_an_alarm` failed before.

**A second round.** Another tester, also a model, showed that redis-py still swallowed a tenth of the alarms in a pipeline: in its `except OSError` around a send, and around a pool's check.
After a `WATCH`, the alarm became a `WatchError`. A handler's error that redis-py has caught there is now raised again, and the pool's check does without the parser.
`test_so_does_one_in_a_send_or_in_the_pools_check` failed before. The tester's script, which had lost 29 of 293, lost none of 1,423 in five runs.

**What is left.** One of about 3,500 alarms at random moments was still lost. Python drops an error in a finalizer, and redis-py one in a socket's `close`; which it was is not known.

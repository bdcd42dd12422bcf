# After a signal's handler had raised in a call, later calls got the reply before their own

**Found by** a tester, which was a model, in the fix of [an abandoned pipeline](abandoned-pipeline-poisons-the-pool.md). Stock redis-py has the same fault, about ten times as often.

**How it showed.** Blocking redis-py under RESP3, with alarms at random moments: 4 wrong replies after 915 alarms.

**Cause.** The package counted a reply as read however the read had ended. If the handler raised before redis-py had begun, the reply was still there, and the pool gave the connection to the next caller.

**Fix.** A reply counts as read only if it was returned, or raised as a `ResponseError`. Otherwise the pool connects anew.

**Test.** `test_a_call_that_is_interrupted_before_its_read_leaves_no_reply_behind` failed before. The tester's script had no wrong reply after 3,025 alarms.

A client made with `single_connection_client` [had no pool to notice it](single-connection-shifts-replies.md).

The same tester saw that a `Retry` whose errors were a list or one class, and no tuple, raised `TypeError` since [retries were restrained](retry-on-error-doubles-a-write.md). `test_a_retry_may_name_its_errors_in_any_form` has that.

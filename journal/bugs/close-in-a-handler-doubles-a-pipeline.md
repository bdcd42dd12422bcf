# Closing a blocking client in a signal's handler applied a pipeline twice

**Found by** a tester, which was a model. It is a doubled write that was reported as a success, and no node failed.

**How it showed.** redis-py with hiredis. A handler called `close` and returned, while the main thread read the replies to 200 `INCR`s. In about 5% of rounds the counter passed 200.
Without hiredis, the caller got a `ValueError` for writes that had run.

**Cause.** A connection that owed replies could be closed by the thread that was to read them, and a handler runs in that thread. hiredis's parser then raised a connection error, at which redis-py sent the pipeline again, under new ids.

**Fix.** Two rules. A read that is owed a reply never raises a connection error: whoever closed the connection, the caller gets a `RedisError` that starts with `UNKNOWN` and has no id, as for any client that it destroys.
And a handler counts as another thread, so its closing waits until the call has its replies.

**Test.** `test_a_handler_that_closes_the_client_lets_its_call_finish` and `test_a_call_that_closes_its_own_connection_is_not_sent_again` failed before. The second plays hiredis's parser.
The tester's script, with the real one, had 400 successes of 400, and no double.

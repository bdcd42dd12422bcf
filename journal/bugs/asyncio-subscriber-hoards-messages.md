# An asyncio subscriber's memory had no bound

**Found by** a tester, which was a model.

**How it showed.** A handler was stuck while 400 MB were published, and its process grew by all of that, with no error.

**Cause.** The package stopped listening at 64 KiB of unread bytes. But it holds news back while anything is unread, so that a key's states can be skipped, and a channel's messages that it held were not counted.

**Fix.** It also stops at 1 MiB of those. The rest waits at the node, whose own limit then ends the connection, and the caller is told if it has missed any. A blocking subscriber's catching up stops at the same mark.

**Test.** `test_an_asyncio_subscriber_that_is_stuck_leaves_messages_to_the_node`.

# An alarm in `subscribe` lost a Python subscriber's messages

**Found by** a tester, which was a model, in an attempt to break [the fix that sends subscriptions at once](package-subscribers-miss-messages.md). That fix had caused it.

**How it showed.** A blocking subscriber's node stalled, and a signal's handler raised in `subscribe`, in `unsubscribe`, or in a `get_message` that sent a health check. The subscriber went on, and ten confirmed messages of its other channel were gone, with no error.

**Cause.** The round trips had moved into the socket's `sendall`. At any exception there redis-py drops the connection, and later subscribes anew without a word. The new connection did not know the channels' numbers.
The project's own test of alarms had been changed to subscribe again, with nothing else held, and so hid this.

**Fix.** `sendall` only queues again. The package wraps the six methods of `PubSub` that subscribe and unsubscribe, and does the work once redis-py's method has returned. An exception there closes nothing, and the command stays queued for the next read. A `PING` waits for the read that wants its reply.

The tester proposed the end of `send_packed_command`. But redis-py notes a subscription only after that, so an alarm would leave one that it did not know of, and `get_message` would not read.

redis-py can still connect anew without a word: after an alarm in the send itself, or when another thread has closed the pool's connections. So the channels' numbers now pass to the next connection, as the keys of a prefix do. It resumes from them, or gives the error for missed messages if some of that channel's may have been left unread. The package sees only whether the library has asked for more, so that error can be needless. JavaScript's libraries emit an event when they connect anew, and were left as they are.

By reading, the same mistake was found in `Subscriber`: it took the news that precedes a subscription into a local variable before the round trip. It now keeps it.

**Cost.** A `SUBSCRIBE` that bypasses those methods, as by `execute_command`, leaves only at the next read.

**Test.** `test_an_alarm_in_a_subscribers_command_costs_no_message` fails without the fix in all three ways. `test_a_subscriber_goes_on_after_an_alarm` has its two alarms in `get_message` again, and a third in a `subscribe` that is not repeated. `test_a_subscriber_that_connects_anew_resumes` and the test behind it cover the numbers.

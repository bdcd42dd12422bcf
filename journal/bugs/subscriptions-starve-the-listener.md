# Subscriptions starved a Python listener

**Found by** a tester, which was a model, in an attempt to break [the fix that sends subscriptions at once](package-subscribers-miss-messages.md). That fix had caused it.

**How it showed.** With no fault, four threads subscribed and unsubscribed while another listened. As long as their commands kept coming it delivered no message, and the messages piled up in memory.

**Cause.** Senders left their commands to the listener, which ran all of them before it returned, lest a slow handler hold them up.

**Fix.** The listener returns as soon as it has replies, and each sender sees to its own command. Nobody blocks on the turn at the link: a thread that lacks it sleeps for 1 ms and looks whether its need has been met meanwhile. A lock would not do, since Python's is not fair, and a signal's handler that unsubscribes must not wait for its own thread.
Messages come with a subscription's reply, so with 32 MiB unread a sender leaves its command to the reader.

The tester also saw that a sender read the queue's head outside the turn. Now only the queue's length is read there.

In the tester's run all 361 messages then came, the latest after 0.05 s.

**Test.** `test_a_listener_gets_messages_while_commands_keep_coming`. `test_a_handler_may_end_the_listening_that_it_interrupts` and `test_subscriptions_wait_for_a_reader_that_is_far_behind` guard the rest.

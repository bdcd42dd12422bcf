# A subscriber that polled every 5 s or more never left a dead node

**Found by** a tester, which was a model, in blocking redis-py. go-redis had the same loop. JavaScript and asyncio listen in the background.

**Cause.** Such a subscriber works only inside the caller's poll, and took one step in each. A failed node is avoided for 5 s, so each poll dialled the dead one again. The time between polls also counted toward the timeout.

**Fix.** A caller that has been away for longer than a proof lasts, 0.75 s, is kept until a node serves or the timeout is over. Its time away does not count.

**Cost.** In an outage, each such poll takes the whole timeout, and then gets the error.

**Test.** `test_a_subscriber_that_polls_seldom_leaves_a_dead_node`. Go's test has the same steps, but a poll of half a second, so it does not show the bug.

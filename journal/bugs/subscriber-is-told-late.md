# A subscriber whose nodes froze got its error after 7.75 s, with a timeout of 5 s

**Found by** a tester, which was a model, in [the fix for slow replies](slow-replies-blind-subscribers.md). It showed in JavaScript and Python, and Go had the same line.

**Cause.** At a first failure, a subscriber excuses the time in which its process did not listen: all but the 1.75 s that a probe used to take. That fix let a probe take 4 s, so its wait was excused too.

**Fix.** The time for which the node was heard out counts.

**Test.** `test_the_time_for_which_a_silent_node_is_heard_out_counts`, on a clock of its own. The other languages have none, since a limit on real time would fail on a busy machine.

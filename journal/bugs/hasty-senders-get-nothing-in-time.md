# Hasty senders get nothing in time

Row K41 of the list that testers, models, made. **Open.** It only misses a speed: no promise names 100 ms, and the node does not know when a sender gives up.

**Tried:** an owner refuses what has waited for 80 ms, and not 400. Then 65% of commands had an answer within 100 ms, against 9% in two runs without it.
But 42,553 of 59,351 answers were errors, against 1,065 of 12,127 and none of 20,786; the errors include a first second that is not in the totals. Patient clients would get those too, so it was not kept.

To serve the newest first would have to keep each connection's order, which an owner does not know for forwarded requests. It was not built.

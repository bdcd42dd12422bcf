# The simulator demanded progress while a narrow route was still in force

**Found by** seed 904119828, in a long run. No fault of the server.

**How it showed.** A request got no result in two tries after the healing. Its frame arrived two seconds later, behind documents that had been sent while the route was narrow.

**Cause.** A frame's time on a narrow route is fixed when it is sent, so the fault outlasts its repair. The wait for health allowed for that in a congestion only.

**Fix.** It also waits for the last frame that was sent on a narrow route. The seed passes, and no limit has changed.

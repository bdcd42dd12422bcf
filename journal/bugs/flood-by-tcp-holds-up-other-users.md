# A flood by TCP held up other users for seconds

**How it showed.** Beside 3,000 flooding connections with TLS on one core, another user had a p99 of 2.7 s, and 13% of the capacity was served in time.

**Cause.** Admission shared the window among users, but all their sockets shared the workers' queues. Those beyond 512 were put behind the flood's, whoever owned them.

**Fix.** Users take turns at each queue. [floods-by-tcp.md](../floods-by-tcp.md) has that, and what it took to serve the flood itself.

**Test.** `TestAGroupDoesNotWaitBehindAnothersQueue`.

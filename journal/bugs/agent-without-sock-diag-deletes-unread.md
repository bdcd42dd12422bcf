# The agent ended a bar too soon: without `sock_diag`, and behind large replies

**Found by** testers, which were models. The first was admitted in the manual for other systems than Linux. The second was only a lead.

**How it showed.** Through a port that nftables redirects, a client wrote `LRANGE`, stalled for 30 ms and wrote `DEL`. 9 of 10 lists were lost.
For the lead, a client read the first of three replies of 512 KiB, paused, and deleted the key whose refusal lay behind them.

**Cause.** Any failure to ask the kernel counted as "all has been read". And the agent watched the first bytes of a batch's replies.

**Fix.** A bar ends only when the kernel says that the library has read up to the last reply. [ending-a-bar.md](../ending-a-bar.md) has the design.

**Cost.** Where the kernel cannot tell, the connection cannot write those keys again, and is closed if it still tries after 10 s.

**Tests.** `TestABarStaysUpWhileTheKernelCannotTellAndThenEndsItsConnection` and `TestABarOutlastsTheReadingOfEarlierReplies`.

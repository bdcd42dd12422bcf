# A busy event loop failed waiting pops

**Found by** a tester, which was a model.

**How it showed.** Asyncio tasks waited in `BLPOP` while another kept the loop busy for 7 s. Each got `CLUSTERDOWN no node answered`, from a sound cluster whose answer lay in the socket.

**Cause.** After a stall, the loop takes in the bytes and fires the read's timer in one turn, and the timer's cancellation wins. The package took that for silence, and its timeout was over by then.

**Fix.** At the timer's end the wire reads once more, without waiting. JavaScript did so already. This holds for every reply, so a write under way in such a stall gets its answer too.

**What is left.** A command that a stall keeps from being sent until its timeout is over gets an error, and has not run.

**Test.** `test_a_pop_outlasts_a_loop_that_stands_still`.

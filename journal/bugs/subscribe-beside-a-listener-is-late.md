# A Python subscription beside a listener left late

**Found by** a tester, which was a model. Release 8 has it too, and [the first fix](package-subscribers-miss-messages.md) had left it out.

**How it showed.** A program subscribed to the channel of its answer while `run_in_thread` listened. The answer was published 15 ms later, and was mostly lost. The stock library lost none.

**Cause.** The sender left its command to the listener, which looks only every 50 ms. The test published in a loop until it was heard, and so could not see it.
An asyncio client had the same mistake, since it always has a task that listens.

**Fix.** `subscribe` returns once a node has the subscription, whoever has sent it, in asyncio too. It waits behind redis-py's own method, so the handlers are registered by then.

That alone would cost 50 ms for each of a row of subscriptions. To wake the listener would take a pair of sockets for each subscriber. Instead it listens for no longer than the last command is ago, from 1 ms up to 50.

**Cost.** Beside a listener, and in asyncio, a subscription takes up to 50 ms more than its round trip, and in an outage the timeout. In three runs on two busy cores, each of 500 in a row took 3.5 to 4.2 ms, where the call had returned within 0.1 ms and left the work for later. A blocking `GET` took 201 to 271 µs of CPU, and 217 to 310 before.

**Test.** `test_so_it_does_beside_a_thread_that_listens`, which now publishes its answer once, and `test_so_it_does_in_asyncio`.

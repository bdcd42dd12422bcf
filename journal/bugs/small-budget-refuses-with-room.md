# On a small budget, plain writes were refused while memory was free

**Found by** a tester, which was a model. It was a regression of [the backstop on the heap](large-rewrites-pass-max-memory.md), and never released.

**How it showed.** With `--max-memory 256MiB`, data at a third of its limit and 160 MiB resident, 64 clients that wrote 64 KiB each had 28 to 54% refused.

**Cause.** The room for requests was what the heap had left of its own share, which assumes a full table.

**Fix.** Requests end within a second, so they may also have the room that the table has yet to take, less an eighth of the budget.

My first try left out the eighth. It also gave a full node more room, and `TestRewritesOfLargeValuesStayWithinTheBudget` then reached its 256 MiB. With it, 18 nodes peaked at 224 to 248 MiB on a busy machine.
That test now runs by itself, since a collector that is starved lets the heap pass its limit.

**Test.** `TestRequestsMayUseTheRoomThatDataHasNotTaken`. In three runs of the tester's script none of the 9,600 single writes was refused. Of the 1,800 pipelined ones, 2 were.

**What is left.** Those two: a connection with under 16 requests in flight is refused, and not held back, when the node's requests take half of their room. And at this budget writes of 64 KiB run at a quarter to a half of their earlier rate. The tester counted 224 collections against 58: the heap's limit still assumes a full table.
It judged the test weaker for running alone, so the README's known issue names starved cores too.

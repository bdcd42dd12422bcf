# With an `asyncio.run` for each call, a hasty caller never leaves a frozen node

**Open.** **Found by** a tester, which was a model. With one of three nodes frozen, and each call under `asyncio.timeout(0.4)` in a loop of its own, 0 of 30 succeeded. With one loop, 132 of 134 did.

**Cause.** The scout is a task of the caller's loop, and is cancelled with it before its half second of silence.

**Considered, and not made.** A cancelled scout could count as a failure. But every quick call cancels its scout too, so a sound home would fail for good, and behind a balancer that is the only way.
A scout with a thread and a loop of its own would call the program's credential provider in a loop that this was not made for.

**Test.** `test/known/bugs/asyncio-run-never-leaves-a-frozen-node.sh`.

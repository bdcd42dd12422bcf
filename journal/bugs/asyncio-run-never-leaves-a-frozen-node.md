# With an `asyncio.run` for each call, a hasty caller never left a frozen node

**Found by** a tester, which was a model. With one of three nodes frozen, and each call under `asyncio.timeout(0.4)` in a loop of its own, 0 of 30 succeeded. With one loop, 132 of 134 did.

**Cause.** The scout is a task of the caller's loop, and is cancelled with it before its half second of silence.

**Fix.** The waits of cancelled scouts add up for each address, until that answers anyone. At half a second it has failed. In the tester's script, with calls of 0.2 s, 62 of 66 then succeeded, where 0 of 27 had.
Only asyncio cancels scouts; in the other clients they outlive the caller.

**Considered, and not made.** A cancelled scout could count as a failure. But every quick call cancels its scout too, so a sound home would fail for good, and behind a balancer that is the only way.
A scout with a thread and a loop of its own would call the program's credential provider in a loop that this was not made for.

**Test.** `ShortLoops` in `test/clients/python/test_nodes.py` failed before.

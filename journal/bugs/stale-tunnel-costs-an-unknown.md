# A stale tunnel costs a write without an id its answer

**Found by** seed 720047101 at 19c58165. **It is open.** Nothing is lost or wrong: the write gets `UNKNOWN`, as the guarantees allow beside full memory.

**Cause.** A node that reaches an owner through a relay is not told if that restarts while their tunnel is idle. Its next request goes into the old tunnel, and the answer is a reset, which does not say whether the request ran before the restart.
A write is usually lent an id, and sent again. But none is lent to an owner that has said that it is short of room.

The simulator allows one such failure before it demands an answer. This seed had two stale tunnels, to the former owner and the present one. The check was left as it is, so the seed fails.

**Not tried.** Such a write could wait until an idle tunnel has answered a heartbeat. That costs it a round trip, and changes when a route is clear, on which the order of requests rests. It was found too near the release for that.

**Test.** `stale-tunnel-costs-an-unknown` in test/known shows it with one tunnel, and passes with room.

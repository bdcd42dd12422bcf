# A caller that waited for `PTTL` found the key still there

**Found by** a tester, which was a model. A limiter's window of 30 s was full. The caller waited for `PTTL` and 50 ms more, and was refused again.

**Cause.** An expiry lasts up to 250 ms longer, in case a clock is fast, and `PTTL` hides that.

**Fix.** A command that comes in that margin waits for its end, if the key's time has been asked for, or may have been at an earlier owner. So the key is gone for it, and still does not end early.

**What I rejected.**

| Option | Why not |
|---|---|
| Show the margin, or all of it that is below the time asked for | `SET k v PX <its PTTL>` would add 1% with each call, and a busy key would never end. |
| Let the margin shrink with the time left | A wait of 30 s would still be 250 ms short. |
| End the key once the time of day agrees | A machine's two clocks run at one rate, so that is no second witness. |
| Hold commands on every key | Each hot key with an expiry would stall as it ends. |

**Test.** `TestAKeyIsGoneForWhoeverHasWaitedForItsPTTL`.

**My first fix had two bugs**, which another tester found. A command was judged anew at each try, so an `MGET` of 400 keys that ended 20 a second never ran, and held up their writers. It now waits only for the margins that it arrived in.
And keys shared 16,384 places in the note of who was told, so 100,000 calls of `TTL` made everyone's keys wait. Each key now has its own entry. `TestACommandWaitsOnlyForTheMarginsThatItArrivedIn`, `TestOnlyAKeyWhoseTimeWasAskedForCountsAsToldHoweverManyOthersAre`.

**Cost.** Up to 250 ms for those commands, and for others behind them on their keys. After a change of owner that holds for the writes of every expiry from before it. Reads waited too at first, and after a rolling restart a pipeline of 200 `GET`s took 150 ms, for 12. To store who was told would be exact, but would make a write of `TTL`. A shard remembers 65,536 keys, and of more those that end first.

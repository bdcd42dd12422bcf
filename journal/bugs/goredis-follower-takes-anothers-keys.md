# One go-redis follower took another's keys

**Found by** a tester, which was a model.

**How it showed.** Two `PubSub`s of one client followed a pattern. Both lost their connections, the second before a node had confirmed it. The first never heard of a deletion.

**Cause.** [A dropped connection](goredis-follower-misses-a-deletion.md) left keys only for confirmed patterns, while its successor took them for all.

**Fix.** It leaves a share for each pattern that it was sent. A follower that finds none all the same gets an error and a `?`. Python and JavaScript share nothing between followers.

**Test.** `TestAFollowerThatNoNodeConfirmedTakesNoOthersKeys` fails with the fix taken out. The tester's script passes.

**Cost.** A `PubSub` whose first `PSUBSCRIBE` reached no connection gets that error too.

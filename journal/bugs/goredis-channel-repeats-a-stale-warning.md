# go-redis's `Channel` got an outdated warning

**Found by** a tester, which was a model. No release had it.

**How it showed.** A follower was away for two minutes with a full `Channel`, and its node paused meanwhile. It then got the keys' states, and after them `?`, with nothing to follow.

**Cause.** The package repeats a message that `Channel` may have dropped, unless its key has a newer one. A prefix's `?` is about all its keys, but counted as a key of its own.

**Fix.** A `?` is repeated at once, so no news passes it. The same mistake went the other way too: a repeated state could follow a `?` and seem to take it back. It now waits until the prefix is served.

**Test.** `TestARepeatSaysNothingThatNewerMessagesHaveOutdated` failed before, in both directions. The script passes.

**A wrong guess.** I first let any newer message cancel the repeat of a `?`. The tester had seen that one must arrive: it also tells a follower to drop keys whose deletions the package can no longer name.

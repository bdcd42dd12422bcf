# A key stayed overdue though it was written after the finish

**Found by** a tester, which was a model.

**How it showed.** A key outlived a power cut on release 5, and got an `INCR` after the finish. From its deadline it got `TRYAGAIN` for the length of the outage. The manual said that only of keys that had not been written since.

**Cause.** The manual was wrong. Such a head cannot tell an outage from a step of the clocks: [expiry.md](../expiry.md#keys-that-are-not-converted) has the two histories. An `INCR` runs alike in both, so it cannot settle which one it was.
To end the key at its deadline would lose it in one, and to serve it would be wrong in the other.

**Not changed.** The manual now says that only a new expiry converts such a key. The script demands the end at the deadline, which stays refused. It was not run again.

**Test.** `TestAKeyThatOutlivedAPowerCutBeforeTheFinishDoesNotEndEarlyAfterIt` has the history in which the key has time left.

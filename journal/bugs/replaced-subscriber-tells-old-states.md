# A subscriber that ioredis had given up told old states

**Found by** a random check, in which a `Cluster` with the package kept subscribing and connecting anew under faults. After 2 of 10 rounds it had keys that were gone, or old values.

**Cause.** A `Cluster` gives a subscriber up by closing its sending side, and still passes its messages on. If that socket was awaiting a listing, it told it after its successor had told newer states.

**Fix.** A socket tells no state once its client has closed that side, and leaves what it has told to the next at that moment. It still answers its commands.

**Test.** "a subscriber that a Cluster has given up tells no state behind its successor's" failed before.

**A second bug lay behind it.** With only that fix, the same client lacked a whole prefix after 4 of 20 rounds. The old socket had confirmed the program's own `PSUBSCRIBE`, after its successor had been given the subscriptions without it. Its one late listing had hidden most of that.
The package already failed such a confirmation of a restoring command. It now does so for every command that subscribes or unsubscribes, with the error at which a `Cluster` sends it again.
Without that, "a pattern that a Cluster adds as it gives its subscriber up is followed by the next" waited until its run was stopped.

With both fixes, 30 rounds of the check on three seeds had no wrong copy.

# Two holders of one lease, by the id of a failed `Acquire`

**Found by** a tester, which was a model, twenty minutes after I had caused it. It was in no release.

**How it showed.** `Acquire` timed out with `ErrUnknown`. `TryAcquire(WithID(e.ID))` gave a lease, and a rival got the key 20 ms later: in 5 of 100 such outcomes, with no fault.

**Cause.** Two of my fixes met. `Acquire` [releases a grant in doubt](go-acquire-abandons-its-grant.md), and `TryAcquire` [can finish one](go-update-has-no-id.md). So a grant had two owners.
I had seen that, and answered it with a sentence in the godoc. But generic handling of `ErrUnknown` acts on the error, and not on the godoc.

**Fix.** A grant has one owner. A waiter that disowns it reports `ErrNotApplied`, with no id. The packages' blocks also gave out the id, by which `resolve` tells the token, and now give a plain refusal.

**Test.** The suite's `grant-in-doubt`, which now wants a refusal.

**Cost.** After such an error, others may see the caller's name as the holder until the release arrives.

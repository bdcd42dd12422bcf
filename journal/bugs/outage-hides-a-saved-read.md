# An outage hid a read, and the delete behind it had run

**Found by** [the recorded check](../check-release-8.md), when it was repeated on the frozen code: once in a run with 68 faults, through the go-redis package. All clients with [chained ids](../chained-ids.md) had it, and the agent too.

**How it showed.** A pipeline had `GET` and then `GETDEL` of one key. Both ran, their replies were lost, and the slot stayed down until the call's time was up. The write got `UNKNOWN`, but the read got `CLUSTERDOWN`, as if refused.
With `DEL` in that place, the value would have been gone for the caller.

**Cause.** The read had an id, so its reply was safe in a receipt. But only a write was given its id when it was given up in doubt. The suite's cases let the outage end in time, or kept the write from running.

**Fix.** Any call that is in doubt under an id gets `UNKNOWN` with it. Resolving that gives the read's reply, within the retry window, as it would for a lone `GETDEL`.

**Tests.** `read-outlasted` failed before, with go-redis and the agent. `read-given-up` now expects `UNKNOWN` for its read, where it expected a refusal; it still demands that the item stays.
`regrid chaos` likewise allows it from the agent, but only for a read that has a write of its key behind it.

# Copies of datagrams are answered without bound, and early stamps crowd the filter

**Found by** a reviewer, which was a model, and [left as they were](../datagrams-review.md#what-is-left-as-it-is). Release 8 has both.

**How it showed.** 300 copies of one stale packet got 300 replies, at whatever address they claimed. And in a filter of one line, requests that were stamped 100 ms ahead had the next honest one refused.

**Cause.** Probes, stale packets and those of a removed password pass no rate, and the filter notes only fresh ones. It keeps the latest stamps of a line, so early ones cannot be pushed out.

**Fix.** Such replies are bounded for each pair of a ticket and a host: 256 at once, and 100 a second. The rest count as `repeated`.
A bound for each host would hit many clients behind one NAT after a restart, and one for each ticket would let an eavesdropper cut its holder off.
At most three of a line's seven entries may be early. A further one gets a new stamp, as if it were stale.

**Cost:** half a megabyte for a node that takes datagrams. Who has many tickets can still have 100 replies a second reflected for each, none longer than its request.

**Test.** `TestCopiesOfStalePacketsGetFewReplies` and `TestRequestsThatAreStampedAheadPushNoOthersOut` failed before.

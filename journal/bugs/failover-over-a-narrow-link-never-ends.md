# A failover over a narrow link does not end

**Fixed** by [credit](../credit.md). **Found by** a tester, which was a model. 80ced39 has it. Nothing is lost or wrong.

**How it shows.** Three nodes hold one-byte values. The link between two of them carries 1 Mbit/s, of which the load takes a tenth. The third is killed. For the 50 s that were watched no write succeeds, also in the slots of the living two.
The takeovers need about 1 MB, and each node sends 7. The cluster serves within 3 s of the link being freed. At 1.5 and 2 Mbit/s the tester saw it end after some seconds.

**Cause.** The campaigns of idle slots are paced by ticks, and 2,048 may be under way, whatever the link drains. Each is given up after a second or two, though its question is only queued, and the retries keep the queue full.
Owners whose accepts wait in that queue step down, and add their slots to it.

**Tried**, with one run for each cell. A: no further idle campaign starts while the majority needs a `Backlogged` link. B: a campaign is not given up until a majority has read its question, as already holds for fetches.

| Link | A | B | Both |
|---|---|---|---|
| 1 Mbit/s | Ends, with 20 errors | Ends, with 67 errors | Ends, with 28 errors |
| 500 kbit/s | Not run | Still down after 80 s | Ends, with 202 errors |
| 300 kbit/s | Not run | Still down after 80 s | Ends, with 1,169 errors |

**Why neither went in.** B alone only moves the limit. A is the likely fix, but by reading, a link counts as backlogged 50 ms after its usual lag, as those of starved nodes often will.
Such a cluster would then take its idle slots over one at a time, and a failover that takes seconds could take minutes. Large fleets have suffered from changes to campaigns before, and A was not measured on one.
It needs a window that follows what the link drains, as catch-ups have, and those measurements.

**Test.** `TestAFailoverOverAThinLinkEndsAndFailsNoRequest`.

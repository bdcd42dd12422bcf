# One narrow link between two nodes is kept, though a third could relay

**Found by** a tester, which was a model. **Open; no fix has been built.** It is a regression of [the fix for narrow links](narrow-link-stops-the-cluster.md), which is kept because that bug stopped every slot.

**How it shows.** Only the link between n1 and n2 is narrow, at 1 Mbit/s, and clients of n3 write values of 64 KiB. Of the small writes through n1 and n2, 15 to 30% get `UNKNOWN` for as long as that lasts, in five of five runs.
ed6bd44 gave none, though it did with values of 8 KB at 500 kbit/s.

**Cause, by reading.** A node looks for a relay only when a peer is silent, and bytes that trickle in now count as a sign of life. Forwarded requests wait behind the catch-up.

**Why not simply look for one again.** If the narrow place is at the node itself, every relay is as narrow. The change of link then cuts the frame off, and the same value is sent again for good, which was the earlier bug.
A fix must tell the two cases apart, or send forwarded requests by a relay while the catch-up keeps the link.

**Test.** `test/known/bugs/one-narrow-link-is-not-avoided.sh`, a race.

# After one client's crash a free lease was never granted again

**Found by** a tester, which was a model (row 33 of the known bugs).

**How it showed.** Ten dead tickets, and 50 requests a second that each waited 2 s: no grant in 30 s. The first now comes 3.3 s after the kill, of which 3 s are the dead holder's lease.

**Cause.** A waiter began its turn anew whenever its place changed, and somebody before it was always giving up. All four clients did so.

**Fix.** The turn counts from when the lease was seen free. It starts again only if the lease is held, or the *first* ticket goes. Each winner removes that one, so this shows even a hold that was too short to see.

Two more holes had the same effect on a promise:

- Waiters with less time than the dead ones cost could never pass them, and each new ticket kept the line for another day. One that gives up now takes along the tickets that have missed their turn, but for the first, so that nobody's turn restarts.
- Behind dead tickets, all with the same number of bits in their place asked at once, in any order. That was the godoc's "about the order", against the manual's "in the order". Now each marks its ticket 50 ms before it asks, and waits longer if it sees a mark before it.

**Test.** The suite's `line-keeps-moving`, `hasty-waiters` and `line-has-marks`. The first and last failed in every client. Blocking Python passed the second, as its `wait` does not run while the lease is free.

**What I rejected, and got wrong.** An absence's stamp as the sign of a hold: it may move without this key having been held, and would then restart turns. A wait of log2(n), not rounded: the gaps are 144 ms / n, too small to order anybody. Striking the first ticket too: each leaver would restart everyone again.

`lease-waits-in-line` once wanted three waiters in order, and was relaxed when a busy machine held one up for a turn (row 71). The marks make the strict check sound again. `line-keeps-order` wants five in order, unless the proxy saw a mark.

**Cost.** One more write for a waiter that passes others. Clients of earlier releases share the line, but make no marks.

**What is left.** A waiter with under 0.1 s to spare passes nobody.

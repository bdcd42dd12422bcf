# One narrow link between two nodes was kept, though a third could relay

**Found by** a tester, which was a model. It was a regression of [the fix for narrow links](narrow-link-stops-the-cluster.md).

**How it showed.** Only the link between n1 and n2 is narrow, at 1 Mbit/s, and clients of n3 write values of 64 KiB. Of the small writes through n1 and n2, 15 to 30% got `UNKNOWN` for as long as that lasted, in five of five runs.
ed6bd44 gave none, though it did with values of 8 KB at 500 kbit/s.

**Cause.** A node looked for a relay only when a peer was silent, and bytes that trickle in had become a sign of life. Forwarded requests waited behind the catch-up.

**Fix.** If the narrow place is at either node, every relay is as narrow, and a change of link would cut the frame off and have it sent again for good. So **a relay must win a race**.
When a frame has trickled for 200 ms, its receiver asks the sender for padding through a relay, twice as much each time, until that takes 25 ms or is as large as the frame.
The two change to the tunnel only if it would carry the frame in 100 ms, and the frame has still not come. They try the direct link again after 2 s, and after twice as long each time, up to a minute.

The direct connection is left open meanwhile. A node's shards share it, and each runs its own race: to hang up would make the others dial, and a direct link replaces any tunnel.

**The same mistake elsewhere.** Bytes kept only direct links. A tunnel with a narrow hop was lost after 200 ms, so a catch-up through it never ended.
Now a relay's bytes keep the tunnels through it, and a relay says when a frame for one is trickling in.

**Tests**, in the simulator: `TestANarrowLinkIsGoneRound`, `TestADetourEndsWithItsRelay`, `TestACatchUpFromARelayBehindANarrowLinkSendsEachValueOnce` and `TestATunnelOutlastsAFrameThatIsSlowToReachItsRelay`.
`sim/heuristics` switches each rule off. Without the race, the earlier fix's test sees 35 values sent for 24.

The tester's script had 92 errors among 372 small writes before, and none among 4,000 in each run after. So it was with values of 1 MB, and with four shards.

**Cost.** Each return to a link that is still narrow holds requests up for 0.3 to 0.4 s. A lost race costs the narrow place up to 0.1 s, and the rest before the next doubles up to 16 s.
Five kinds of packet are new. Release 4 relays them and otherwise ignores them, so a detour needs both its ends upgraded.

## It came back

Detours were [deleted](../late-owners.md) when lanes came. But a link has no lane until `upgrade finish`, and a new node no longer answered release 5's probes. The same script, one run each:

| Nodes, before the finish | Small writes that failed, without detours | With them again |
|---|---|---|
| Three of ed15fc2 | | 0 of 4,184 |
| One upgraded | 98 of 383 | 0 of 3,913 |
| Three upgraded | 99 of 340 | 0 of 3,621 |

A detour at each complaint would need no race. But a complaint takes 0.8 s, by when requests have failed, and it cannot tell a narrow link from a narrow node with one busy link.

So the race is back, in release 5's packets and in less than half of its code. It no longer judges uplinks, and needs no frame's size from the transport: a relay wins by taking 128 KiB there and back in 100 ms.
That takes about 20 Mbit/s, where release 5 accepted a slower relay for a small frame. A node whose own links are a little faster than that may take a needless detour, if one frame needs over 200 ms.
The race also starts for a neighbour that echoes nothing for 800 ms, which no lane helps.

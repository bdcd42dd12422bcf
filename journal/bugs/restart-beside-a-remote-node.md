# A remote node kept its slots once a neighbour had no direct link to it

**Found by** a tester, which was a model, on [the fix for remote nodes](slow-owner-keeps-its-slots.md). **Mended**, at the second try. Nothing was lost or wrong.

**How it showed.** One node of three is a second away. No new connection can be made over that round trip.

| Form | Before | After |
|---|---|---|
| Its link to one neighbour was cut before, and the other relays | It kept its slots, and a third of the writes failed | No error in 3,507 writes |
| A neighbour was down meanwhile, and starts | It kept its slots, and half failed | The same |
| A neighbour restarts once it has given them up | 14,000 vain takeovers in 15 s | 26,700, in one run |

**Cause.** A node steps down when most neighbours tell it to, which is both of two. They told it only on direct links.

**Fix.** They tell it through a tunnel too. `TestARemoteNodeBehindARelayGivesUpItsSlots` fails without that.

## The second try

I expected that to mend all three forms, and it did not. A neighbour with no lasting link never gets to tell the node anything, so "most neighbours" was never reached.

[The rule for late owners](../late-owners.md) counts the other way: a node stays only if those that it hears *and* that do not complain are a majority with it.
The second form then had no error in 3,450 writes, and the third no takeover in 15 s. The test is `TestARemoteNodeGivesUpItsSlotsThoughANeighbourCannotReachIt`.

# A remote node kept its slots once a neighbour had no direct link to it

**Found by** a tester, which was a model, on [the fix for remote nodes](slow-owner-keeps-its-slots.md). **Mended in one form of three.** Nothing was lost or wrong.

**How it showed.** One node of three is a second away. No new connection can be made over that round trip.

| Form | Before | After |
|---|---|---|
| Its link to one neighbour was cut before, and the other relays | It kept its slots, and a third of the writes failed | No error in 3,507 writes |
| A neighbour was down meanwhile, and starts | It kept its slots, and half failed | The same |
| A neighbour restarts once it has given them up | 14,000 vain takeovers in 15 s | 26,700, in one run |

**Cause.** A node steps down when most neighbours tell it to, which is both of two. They told it only on direct links.

**Fix.** They tell it through a tunnel too. `TestARemoteNodeBehindARelayGivesUpItsSlots` fails without that.

## What is left

I expected that to mend all three forms, and it did not. My guess is that a new tunnel does not last long enough for a verdict at that round trip; I did not trace it. The test is `test/known/bugs/restart-beside-a-remote-node.sh`.
Left to try: count only the neighbours that have a link. A neighbour of release 4 never tells either.

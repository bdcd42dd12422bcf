# Three sound nodes did not serve after a staggered stop

**Found by** reading, and shown by a tester, which was a model. Release 7 served.

**How it showed.** Five nodes were stopped in order, 3 s apart, and the first three started again. No slot served, and status asked for `resume --accept-data-loss`.

**Cause.** As n3 stopped, n1 and n2 had been away for over 2 s, so [a note](../absences.md) tied n3 to them.

**Both cannot be had for one history.** When n1, n2 and n3 meet, they know only what happened up to n3's stop. That is the same whether n4 and n5 stopped next, or still run and await n3's reboot. If the three serve, n3 can then be put back to its disk of that stop, and join n4 and n5, who by the note take themselves for witnesses. One old disk would lose writes. So the choice must be made before n3 stops, from what is known then.
The tester proposed that a note with no write behind it rule nobody out. The three cannot know that n4 and n5 have none: those may have served with a reverted n3.

**Fix.** What is known then is how the first two left. If either said that it was stopping, the whole cluster may be stopping, and no short note is made. If both failed, a stop beside them is more likely a reboot, and is protected as before. Peers already keep the flags of a node's last frame, so nothing new is sent or stored, and consensus is unchanged.

**Cost.** A reboot within 30 s of two others' going, of which one was stopped in order, needs the operator or their return, as a crash does and as in release 7.

**What is left.** If the third stop comes over 30 s after the second, the long note rules the first three out. By the argument above, that or the reboot beside a zone that was shut down must go. A zone is down for maintenance far more often than a cluster is stopped that slowly and then started without both of its last two nodes. An owner that has itself restarted meanwhile does not know how they left.

**Test.** `TestAnyThreeServeAfterAllHaveStoppedInTurn` was refused before, and is a planted mistake too.

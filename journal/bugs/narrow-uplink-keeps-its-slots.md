# A node with a narrow uplink kept some slots, and others' clients got errors

**Found by** a tester, which was a model. It shows at ed6bd44 too.

**How it showed.** All that one node of three sends shares 1 Mbit/s, and values of 64 KiB are written at another. 20 to 84 small writes at the sound two failed in 14 s. The narrow node ended with 295 to 2,895 slots.

**Cause.** A node judged a link narrow only by what it received, so this one found itself fit. It lost its slots while it was suspected, its queue drained, and after its probation it was handed them again.
From then on its peers put its silence down to the queue that they had measured, and it kept what it had.

**Fix.** It uses the [race that finds a detour](one-narrow-link-is-not-avoided.md). If the sender's padding loses through a relay, but the relay's own wins, the narrow place is at the sender.
The receiver then **hands it no slot until it has sent as much in 200 ms**, which is tried after a rest that doubles up to 16 s. It also tells the sender when a frame takes 450 ms.
A node that most neighbours tell so steps down, as one does whose downlink is clogged.

The verdict is relative, so that a cluster whose links are all narrow stays balanced. A frame is allowed ten round trips more, since TCP takes those on a long link that has been idle.

**Tests**, in the simulator: `TestANodeWithANarrowUplinkGetsNoSlotsUntilThatIsWide`, `TestANodeWithANarrowUplinkGivesUpItsSlots` and `TestNoNodeIsPassedOverIfAllLinksAreNarrow`. `sim/heuristics` sees each fail without its rule.
On real processes, over 36 s: 97 small writes failed before and none after, also with four shards.

**Cost.** The node gets its slots back up to 16 s after it could pass that test. One that stays narrow is tried with slots again after some minutes. `status` names it meanwhile. A sender of release 4 does not answer, and is treated as before.

**What would not do.** A longer probation only spaces the errors out: without a test, the first large write is the test.

The first version of this fix [kept the slots away for good](mended-uplink-never-gets-its-slots.md).

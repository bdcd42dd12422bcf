# A short path was paced for good after a new link

Frames are paced for jitter only on a path whose least round trip is over 250 µs. That least was forgotten with each link. A link that is made under load, as after a freeze, never has so short a trip, since every frame waits for a turn at each end.

It was found by reading, while [timing each hop](../where-the-time-goes.md). The pacer already kept the same figure across links for another use, and now has only that. `TestAShortPathIsNotPacedAfterABusyNodeHasLinkedAgain` saw a gap of 258 µs before. Its gain was not timed by itself.

# A moment of fast clocks shut a count that had run for long

**Found by** a tester, which was a model.

**How it showed.** A count's end had slid for 22 s. The clocks were 20 s fast for 3 s. Then 189 of 189 right bookings got `TRYAGAIN`, or all those on new keys of the slot. No release has this.

**Cause.** To leave a forward step out of [a count's one span](other-counts-start-again.md), the whole span was moved forward, onto the skipped time. The earlier test had only a new key.

**Fix.** A step past the last end closes the span, which goes to [the key's set](count-forgets-its-end.md). Each new count begins a span of its own.

**Test.** `TestTimeThatFastClocksSkippedStaysOpenToAnOldCount` failed before.

**Cost.** That of the set.

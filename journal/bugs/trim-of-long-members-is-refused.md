# A trim of long members was refused

**Found by** a tester, which was a model.

**How it showed.** Of 9,000 members of 2 KB, 4,400 could be removed and 4,600 could not. Nor could 21 of 40 members of 500 KB. Release 6 ran those.

**Cause.** Since [trims were bounded](large-trim-deposes-every-owner.md), a trim of the larger part always built the sorted set anew, which is refused if over 8 MiB stay.

**Fix.** Such a trim takes its members out, as a trim of the smaller part does, if they are at most 10,000.

**Test.** `TestATrimOfFewLongMembersRunsWhateverStays`. The tester's script passes.

**Cost.** A trim of over 10,000 that keeps over 8 MiB is still refused, since neither way is bounded for it. The manual now gives that limit.

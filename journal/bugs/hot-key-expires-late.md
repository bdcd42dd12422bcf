# A hot key's expiry slipped with every round

Row 20 of the list of known bugs, found by a tester, which was a model.

**How it showed.** With 20,000 `INCR`s a second and no fault, `PTTL` fell 1 to 3 ms a second too slowly. A key of 780 s lived for 781.7 s.

**Cause.** A head counts its time left in microseconds, and dates had nanoseconds. Each round subtracted the age without its fraction, and sealed the result under a new date.

**Fix.** Dates are whole microseconds, so ages add up exactly. The script now shows no drift in 1.2 million adds.

**Test.** `TestWritesDoNotLengthenAnExpiry`, with a planted mistake. **Cost.** None.

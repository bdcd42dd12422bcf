# An outage shortened the retry window beside a fast client

**Found by** a tester, which was a model.

**How it showed.** With a window of 20 s, a client whose clock was 4.8 s fast wrote a key. Another's write to it failed in an outage. After 16.5 s of service its repeat got `IDEXPIRED`.

**Cause.** Dropping the fast id's receipt lifts the horizon over ids that were made up to 4.8 s later. So it was kept until its date was a window ago by the time of day. But that runs on in an outage, and windows stand still.

**Fix.** The receipt of an id that is ahead goes into a pack at once, and that pack's age begins later by the lead. The lead has to be stored: afterwards, a lead and an outage of the same length look like neither.
Keeping every receipt a quarter of a window longer would be simpler, but would take a quarter more memory under right clocks too.

**Cost.** A write whose id is 0.1 s ahead or more makes a pack, of 22 bytes beside its receipts. The time that this takes was not measured. A smaller lead is rounded away, so a window can still lose up to 0.1 s.
It holds from `upgrade finish`, since an earlier release would take such a pack for very old.

**Test.** `TestAnOutageBesideAFastClockShortensNoOtherWindow`, which fails without the fix. The script passes.

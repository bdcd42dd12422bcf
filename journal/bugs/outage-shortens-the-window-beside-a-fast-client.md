# An outage shortens the retry window beside a fast client

**Found by** a tester, which was a model.

**How it showed.** With a window of 20 s, a client whose clock was 4.8 s fast wrote a key. Another's write to it failed in an outage. After 16.5 s of service its repeat got `IDEXPIRED`.

**Cause.** Dropping the fast id's receipt lifts the horizon over ids that were made up to 4.8 s later. So it was kept until its date was a window ago by the time of day. But that runs on in an outage, and windows stand still.

**The first fix** (5b2a126d). The receipt of an id that is ahead goes into a pack at once, and that pack's age begins later by the lead. The lead has to be stored: afterwards, a lead and an outage of the same length look like neither.
Keeping every receipt a quarter of a window longer would be simpler, but would take a quarter more memory under right clocks too.

**Why it was undone.** It was thought to cost 22 bytes a write. A second tester's `fast-clock-fills-the-memory` measured about 110, since a pack gives a plain key parts. With a client's clock 0.3 s fast, a cluster was full at 444,000 keys, where 500,000 had taken 52%.
That takes no fault, while this bug takes an outage and gives only an error. The lead must be stored in the head, which needs a change of the format.

**Fix.** From format 7 on, an age may be negative, in the head's tail as in a pack. A fast id's receipt starts at minus its lead. Only a lead over the latest time that it may be counts, so a slow node keeps nothing longer.

**Test.** `TestAnOutageBesideAFastClockShortensNoOtherWindow` fails without the fix. `TestTheLeadOfAFastIDTakesFourBytesAndWaitsForFormat7` bounds the cost. Both testers' scripts pass.

**Cost.** Four bytes for each receipt in a tail whose id is 0.1 s ahead or more. Before `upgrade finish`, release 6's rule holds.

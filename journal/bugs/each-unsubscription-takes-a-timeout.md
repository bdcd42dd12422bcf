# In an outage each unsubscription took a timeout of its own

**Found by** a tester, which was a model. [The fix that has a node confirm a channel's end](package-subscribers-miss-messages.md) had caused it.

**How it showed.** A JavaScript subscriber left four channels during an outage, which took 18 s.

**Cause.** Each command began its tries when its turn came, and not when it was sent.

**Fix.** In Python and JavaScript, an unsubscription that was waiting when the outage was reported gives the error for missed messages at once. Calls that are made one after another still take a timeout each, as any command does.

The tester also noted that the packages still lose a backlog in silence when they unsubscribe at a node of release 8. That is [the node's bug](unsubscribe-drops-messages.md), and ends with its upgrade.

**Test.** "unsubscriptions that wait together share one timeout" in `outages.test.js`, which took 21 s without the fix and takes 6 s, and its twin in `test_channels.py`.

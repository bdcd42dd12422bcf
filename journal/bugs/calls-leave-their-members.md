# Among 1,000 nodes, lone calls left their slots' members, and then drowned in probes

**Found by** the rush on [separate machines](../fleet-on-machines.md#two-faults-of-the-datagram-client), which has the figures. No answer was wrong, but up to 13% of all calls failed with no fault.

**Cause.** A client whose slot's members seemed slow called any node, and the paths which those opened made all slow. And one late call shut all of a client's nodes, each of which then needed a probe.

**Fix.** Among over 16 nodes, a call keeps to the members until each has been silent for a second (b5fdca6e). Any prompt reply reopens the nodes, and unanswered probes have a budget (53a8ed0f).

**Test.** `internal/courier/choose_test.go`.

**Left.** After a long outage, the retries of thousands of slow clients can keep a link full that they share.

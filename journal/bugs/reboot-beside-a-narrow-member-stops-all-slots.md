# A node's return from a reboot stops a serving cluster, if another has a narrow link

**Found by** a tester, which was a model. **Fixed** by [credit](../credit.md). 80ced39 has it too. Nothing is lost or wrong.

**How it shows.** Of three nodes one is down, and another has a downlink of 2 Mbit/s. The two serve without an error. The first returns from a reboot. Within 10 s four slots in five have no owner, and that held for the 120 s watched, in seven runs of seven.
It does not show after a kill with no reboot, or at 5 Mbit/s. Five nodes seemed to have it too, with two reboots beside 3 Mbit/s and five beside 5, in one run each on busy cores.

**Cause**, as a guess. What makes the node trusted again in 16,384 slots is not paced by the link, and needs the narrow member. Owners' writes wait behind it, they step down, and their campaigns keep the queue full, as in [a failover over a narrow link](failover-over-a-narrow-link-never-ends.md).

A trace bore the guess out: 34 KB of headers went onto the link within 50 ms.

**Test.** `TestARebootBesideAThinLinkFailsNoRequest`.

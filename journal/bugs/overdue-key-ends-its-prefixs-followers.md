# An overdue key ends its prefix's followers

**Found by** a tester, which was a model, as part of [another bug](overdue-key-blocks-others.md). **Open: no right answer fits in today's messages.**

**Cause.** Nobody knows whether the key has expired, so its slot's page is an error that names it.

**Why it stays.** Two runs look the same to the two nodes that are back. In one, all three machines were off past the deadline, and the key has ended. In the other the outage was short, their clocks are ahead, and the third ran on and will say so.
A follower can be sent a value, which is wrong in the first run. It can be sent a deletion, which is wrong in the second. To leave the key out says the same, since the manual has followers drop what did not come before the `PING`.
A third kind of message is no way out for existing programs: the released Python package takes any text without a space for a deletion, and any with one for a value.

**What would mend it.** Followers could ask for such a message, which would be a new feature. Until then, `SET` on the key that the error names lets them go on.

A tester found that this holds for a complete listing. It leaves out one way, which nobody has tried: to send the other keys, and withhold the `PING`'s reply.

# An overdue key ends its prefix's followers

**Found by** a tester, which was a model, as part of [another bug](overdue-key-blocks-others.md). **Open: no right answer fits in today's messages.**

**Cause.** Nobody knows whether the key has expired, so its slot's page is an error that names it.

**Why it stays.** Two runs look the same to the two nodes that are back. In one, all three machines were off past the deadline, and the key has ended. In the other the outage was short, their clocks are ahead, and the third ran on and will say so.
A follower can be sent a value, which is wrong in the first run. It can be sent a deletion, which is wrong in the second. To leave the key out says the same, since the manual has followers drop what did not come before the `PING`.
A third kind of message is no way out for existing programs: the released Python package takes any text without a space for a deletion, and any with one for a value.

**What would mend it.** Followers could ask for such a message, which would be a new feature. Until then, `SET` on the key that the error names lets them go on.

**To send the other keys, and withhold the `PING`'s reply,** was considered and not built. A stock follower need send no `PING`. One that has the key's value, and subscribes again after the outage, would hear of all other keys, and keep that value in silence.
regrid's own clients pass no listing on before the reply, so they would gain nothing.

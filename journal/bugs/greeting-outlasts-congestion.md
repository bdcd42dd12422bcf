# A wait for a returning peer's word outlasted congestion by 16 s

**Found by** the seed 531086474, in which a former member did not drop its slot.

**Cause.** Idle slots do not campaign while a peer that has returned may be announcing them. That wait is made of the links' queue and a round trip, and began amid congestion. Other waits of the elections are worked out anew each second, but not this one.

**Fix.** It is too.

**Test.** `TestAGreetingThatBeganAmidCongestionEndsSoonAfterIt`.

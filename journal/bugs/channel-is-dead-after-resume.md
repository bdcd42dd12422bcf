# A channel was dead for a minute after `resume`

**Found by** a tester, which was a model.

**How it showed.** After a power cut of over a minute with one machine missing, keys were served. A channel that had had a subscriber refused `SUBSCRIBE` and `PUBLISH` for 54 s more.

**Cause.** A channel lasts by an ordinary expiry of a minute, which was then overdue: over by the time of day, and not by its countdown.

**Fix.** A channel goes by the later of those two ends, from where its head is read. So commands, watches and scans all agree. Nobody was promised its end, and old messages are dropped by their own dates.
To let just `SUBSCRIBE` and `PUBLISH` through would have left the watches that serve subscribers refused.

**Cost.** After such a cut, `PUBLISH` can say 1 for up to a minute though the subscribers are gone, as it does after any subscriber has left.

**Test.** `TestAChannelIsNeverOverdue` got `TRYAGAIN` before.

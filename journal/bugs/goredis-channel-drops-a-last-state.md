# go-redis's `Channel` dropped a key's last state

**Found by** a tester, which was a model.

**How it showed.** A handler was stuck for 65 s while 150 keys were deleted, and heard of 149.

**Cause.** `Channel` drops a message that has waited for a minute. The package had noted it as told.

**Fix.** A subscriber is given one reply for each read. If `Channel` reads again only after a minute, it gets that one again.

**Not covered.** A shorter `WithChannelSendTimeout`, by which the caller asks for drops. A socket cannot tell those from a slow handler, which a repeat after each wait would keep at one message for good.
`channel-drops-at-a-short-timeout.sh` shows it: 2 of 4 keys were heard. go-redis keeps the timeout private, and tells of a drop only through its one global logger, which is the program's to replace.
Paced repeats would give every slow handler each state twice, and would still miss a timeout near zero, whose drops take no time.

**Test.** `TestAStateThatChannelDropsComesAgain` failed before.

**Cost.** A process that is paused for a minute may get one message twice.

# A stalled subscriber got prompt ones closed

**Found by** two testers, which were models.

**How it showed.** One subscriber stopped reading, and its channel's messages filled the node's room for watches. A subscriber of another channel, with nothing unread, was closed at each large message. The stalled one stayed.

**Cause.** Without room, a channel that had just grown dismissed its own slowest subscribers. Nobody can have taken a message that has just come, so that was all of them.

**Fix.** The node first drops what has been taken of every channel. If it still lacks room, it dismisses the slowest subscribers of the channel that holds most. It looks only at channels whose user holds at least as much as the grower's, so a user with many small backlogs cannot push out another's one.

**Cost.** Each shortage goes through the channels that hold messages.

**Test.** `TestWithoutRoomTheSubscriberThatHoldsMostIsDismissed`, which failed before.

**Left.** A backlog still keeps new watches out until some channel grows, or its subscriber is closed.

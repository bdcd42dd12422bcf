# Messages of different channels change places

**Found by** two testers, which were models. **It is open.**

**How it showed.** One transaction published on three channels of one hash tag, and a subscriber of all three got the messages in reverse, 50 times of 50. Messages on two channels that were each awaited changed places now and then. Valkey keeps the order.

**Causes.**

1. A connection took its channels' news last first.
2. Each channel is a register, with a watch and numbers of its own. After a message, a node must send that channel's watch again. The next message there waits for that, while a later one on another channel finds its watch standing.

**What was changed.** News is taken in the order in which it came. The transaction's messages were then in order, 150 times of 150. That is no guarantee: 19 of 5,000 awaited pairs still changed places, and several messages of one channel still come together.
`TestAnInboxGivesNewsInTheOrderInWhichItCame` holds it.

## Why the rest has no fix in today's formats

**The subscriber's node cannot do it.** The plan was to hold a message of B back until A had been read afresh. But take two runs. In one, a1 is published and then b1, and A's watch is late. In the other, b1 comes first, and a1 just after it.
In both the node gets b1, reads A, and gets a1, with the same numbers. It must give them in different orders. A read of both channels at one moment does not help, since both messages can lie between two such reads.

**The owner cannot do it from what it stores.** A message has its channel's number, and a date in milliseconds. Those of one transaction share that date, and awaited ones can. Versions are each key's own. An order that is kept in memory would be lost in a failover, which subscriptions outlast.

**The publisher's node cannot wait until a message is heard.** No node knows who listens.

## What a fix needs

| | |
|---|---|
| A stored format | A number for each message that rises across its slot, also through failovers and undone transactions |
| A protocol between nodes | Pages with those numbers, and one watch for all of a node's channels of a slot. With a watch for each, every message would wait for a read of each other channel |
| The agent and the packages | They keep a stream for each channel, and resume each by its own number. They would merge and resume by slot |

The first two must wait for the finish of an upgrade. None of the three was built.

Across slots, no owner sees both messages. Only the publisher does, so each `PUBLISH` would have to carry a clock of its client, and a subscriber would wait for all its channels' owners at each message. One slot's outage would then stop all its channels.

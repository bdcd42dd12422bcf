# Counting answers once, and confirming reads by a poll

## The problem

In a spread load nearly every operation is in another slot. One message already answered a batch, but the owner then visited each slot's leader once for every member, and read six cache lines of it each time.
For a read, each of four members also looked the slot up, only to compare one number. [engine-cost.md](engine-cost.md) has the method, and the figures at full size.

## Cohorts

A *panel* is a leader's members, with who is followed and trusted. Thousands of leaders share a few. A *cohort* is one batch's questions to one panel.

| Option | |
|---|---|
| Groups of slots as the unit of ballots | A new kind of reconfiguration. With all keys in 80 slots, a spike gained only 6 to 11% beyond cohorts |
| A short path for healthy slots, beside the lists for each peer | The spike. Two sets of books, and it dropped any answer with a refusal |
| **Every question is in a cohort, which may hold answers back** | To a leader that is a delay, and the loss of late answers. So no rule changes, and the lists for each slot went |

A cohort stops holding back at a refusal, and never starts while a trusted member is spared or being caught up, since the choice of whom to spare goes by each one's answers.
A leader whose panel has changed since it asked counts for itself.

**The trap was liveness.** A member that is caught up answers outside any batch. That answer and two held ones are a majority which no cohort sees, so it releases them.

By itself, in the five-engine benchmark, it took 1.05, 0.99, 0.90 and 0.92 of the time of a spread write.

## Polls

[safety.md](../internal/server/paxos/README.md#polls) has the rule. The spike had confirmed one slot of each batch and taken that for all, which is unsafe.

| Question | Chosen | The other way |
|---|---|---|
| Where does the count travel? | **In its own pair of messages, which the hub answers alone** | In each batch's answer. It must then be read before the shards say yes, and wait for them. But any count that the owner had heard before it sent the confirm will do |
| What is counted? | **Raised promises** | Drops too. But a dropped slot keeps its promise, and a confirm looks at nothing else |
| One count, or one for each owner? | **One, and polls rest for 256 batches after it changes** | A count of the slots taken from each peer would keep survivors polling through a failover, but every change of a slot's owner would have to be counted, and not one assignment |
| Who must have confirmed? | **Every trusted member** | A majority. The poll would then need just those members |

A change of count costs the reads under way a second round trip, and each slot one more confirm. Without the rest, a stream of takeovers would have put that into the p99.

By itself it took 0.58, 0.59 and 0.65 of the engines' time for a spread read. The rush took 0.95 with both, in one run.

## Checks

The exhaustive search has four worlds with polls. Five larger ones, of three and five members with crashes, strays, copies and old disks, had 17.7 million states and no fault.
Of seven planted mistakes, the search catches two, and the simulator's seeds one of those and one more.

**One slot hides a mistake.** An owner must not be sworn in by a yes from before a promise whose count it has already heard. With one slot, the count always comes with that slot's rejection, which deposes the owner.
It takes a poll for another slot, so that mistake has a story of its own, as do the other three.

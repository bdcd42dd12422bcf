# Refusing a slot that is down, without holding up the others

## The problem

Replies come in order, and clients share connections. So whatever a refusal waits, the sound keys behind it wait too. With two of nine disks hung, 23% of the slots were down, and the other keys on one connection waited 805 ms at the median.

A node that holds no copy could only wait: members that knew of no owner said nothing, and each slot's search began anew. [cut-off.md](cut-off.md#one-signal-for-no-majority) had removed their answer, since silence seemed to say as much. It does, but only after 30 to 800 ms.

## Options

| Option | Verdict |
|---|---|
| Count no stalled member as promising | It mends hung disks alone, and not a power cut. Not built. |
| Remember "down" for all slots with the same members | After a power cut, or in a move, some of those serve. It would also go on refusing after a recovery. Not built. |
| **A member that would refuse its own clients says so** | One round trip, and never out of date. It is an `Owns` with no owner, which release 7 ignores. It counts only as that member's absence, since it may be the one that is cut off. |

## That was a third of it

Nine nodes with three replicas, 200 writes a second on one connection, and a crowded machine. The waits are those of sound keys, in ms, and each figure is one run.

| | Two disks hang: median | p99 | Two nodes dead: median | p99 |
|---|--:|--:|--:|--:|
| Before | 805, 803 | 837, 837 | 110 | 527 |
| Members answer | 770, 768 | 829, 829 | | |
| Also: an owner refuses writes that need a hung disk | 0.8, 0.7 | 18, 3.5 | 0.9 | 478 |
| Also: dead members stay needed for 5 s | | | 1.7, 1.7 | 17, 9 |

- **Most of those slots had an owner.** An idle slot keeps it whatever becomes of the disks, so each slot's first write ran, waited 800 ms, and ended the tenure. Now it is refused unrun, and the slot's reads go on. A disk counts as hung only a second after it has stalled, so a write can still outwait a stall of up to two.
- **Members that had promised to a doomed candidate** did not count the slot as vacant, and so made their own clients wait too.
- **A node forgot that a member was dead** a second after it had last needed it, and took 500 ms to find out again.

The first story had one slot, and passed on the old code with hung disks: with no owner anywhere, every member said that it was adrift. It now has others that serve. With a round trip of 1 ms, among 9 and 70 nodes, a refusal took 35 to 800 ms, and takes under 10.

## What is left

The first half second of an outage still waits, as a failover must. So does a node's first request in 5 s for dead members that it shares no slot with.

# A line for leases, a promo, and a shift's end

## Waiters

This is the line as clients kept it. It has since [moved to the owner](line.md).

Waiters raced at each release, and one of eight had been seen to starve for 9 s.

| Option | Why or why not |
|---|---|
| A queue in the lease's own state | Strict, and for every client. But a dead waiter would be granted the lease and keep it for its whole time, and the stored format would change. |
| Numbered tickets, and a counter of whose turn it is | Small, but each waiter that gives up leaves a gap that must time out. |
| A list with heartbeats | Each heartbeat wakes every waiter. |
| **A list beside the lease, without heartbeats** | Waiters that give up remove themselves. Dead ones are passed after a delay, and removed by the winner. |

The delay grows with the logarithm of the place, since one crashed process can leave hundreds of tickets. While the lease is free, waiters
watch the line and not the lease: a short hold would otherwise come and go unseen, as absent both before and after.

Eight clients held a lease for 10 ms each, for 5 s, on five nodes (one run each):

| | Grants | Median wait | p99 | Longest |
|---|---|---|---|---|
| Racing | 323 | 81 ms | 517 ms | 800 ms |
| In line | 278 | 134 ms | 163 ms | 166 ms |

Order costs 14% of the grants under contention, and one read when there is none.

## A promo

A counter and a register for each rider cannot change together, so a crash between them either loses a unit or admits a rider twice. One
register with a bit for each rider has no such moment, at the price that riders need numbers. A million riders in scattered order, from 1,024
callers on five nodes of two cores, took 10.9 s and 149 bytes between nodes each. Exactly the supply of 900,000 was admitted.

## A shift's end

`INCREX ... PXAT end ENX` looks sufficient, and is not. After the end, the expiry is in the past, so each booking is applied and at once
forgotten: there is no limit at all. Once the next shift has begun, a late cancellation is credited to it. So a script compares the end with the
owner's clock first. It never deletes by that clock, which leaves the reset to the expiry, and so a wrong clock cannot reset a quota early.

## Caps that arguments could pass

A rider's number of -80 set a bit in the promo's count, and 199 of 100 were admitted. A shift that was booked before the last one ended joined that
one's count and expired with it, so 1,100 minutes of 600 were taken. The scripts had trusted checks that only the Go wrappers made.

They now check their own arguments. For the quota, putting the shift's end in the key would allow booking ahead, but `QuotaUntil` would then lose
every running count at an upgrade of the client. So the key stays, and a booking with another end than the count's gets an error.

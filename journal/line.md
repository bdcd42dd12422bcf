# A lease's owner keeps its waiting line

Four clients each kept [the line](recipes.md#waiters), in 1157 lines of code, and timed turns on their own clocks. That bred [dead waiters that blocked a lease](bugs/dead-waiter-blocks-a-free-lease.md),
[passed ones that starved](bugs/passed-waiter-starves.md) and [failed joins](bugs/failed-join-gets-no-place.md), each four times. Every hand-over had every waiter read the whole line.

The change is bec0206f. The server gained 398 lines. The clients keep 577, mostly for cancelling and for late grants, and 177 more for upgrades. So the code did not shrink, but its rules are in one place, and are tested without clocks.

## Options

Only the last was built.

| Option | Why or why not |
|---|---|
| A release grants the lease to the first | A dead waiter would hold it for its whole time, and that grant has no id by which to settle it. |
| A command that blocks | Two clients share one connection among callers, and go-redis opens none outside its pool. Each would need a connection for every waiter. |
| The waiter's node runs the clients' algorithm | It blocks too, and keeps the marks and the many clocks. |
| The line inside the lease's state | Every renewal would carry it, and earlier clients could not see it. |
| A new line, with times, beside the old | The two kinds would need a rule for taking turns, and each request would rewrite it. |
| **One operation on the lease and the old line, which says when to ask again** | It is an ordinary write with an id, so a grant is made at most once. Old and new clients have one order. |

`TICKET` is an option and no new command, so rights and the libraries' cached lists of commands cover it already.

## Rules

- **Only the order is stored.** Times are in the owner's memory, in two maps of 16,384 entries at most. A new owner should start the turn afresh anyway, and gives 2 s more.
- **All turns run at once.** The owner knows when each waiter's pause ends, so 0.1 s after the last of them it can pass any number. Earlier clients do not ask while they wait for others, and get as long as their own rules take.
- **A turn starts when a waiter asks for the second time.** The owner sees a release before it is durable, and so before the first waiter can hear of it. A slow sync would otherwise use the turn up.
- **Pauses follow the line's pace.** A waiter sleeps for half of the time until it should be second, so it asks about log n times. The pace falls at once and rises slowly, since oversleeping leaves the lease idle.
- **Tickets are numbered,** so those who were passed come back in order.

## What I got wrong

- I first took the pace from grants alone, and counted dead tickets toward a pause. Where all waiters time out, the line moves only because they leave. Each would sleep past its deadline beside a free lease. So would each if pauses kept growing while others leave, which `TestHastyWaitersGetAFreeLease` found.
- I thought that new clients could simply race until an upgrade is finished. With the real packages, whichever kind was quicker starved the other. They now share one ticket in the old line. A ticket each would have needed leaving and passing again, which is the code that was to go. The four files can go once release 5 need not be upgraded from.

Grants in 4 s, to one waiter of each kind that holds for 20 ms, in one run each. No two ever held the lease at once.

| Release 5's package, and this one's | Racing, on release 5 | A shared ticket, on release 5 | On this release |
|---|---|---|---|
| ioredis, go-redis | 0, 138 | 54, 31 | 52, 52 |
| redis-py, go-redis | 0, 128 | 49, 27 | 52, 52 |
| go-redis, ioredis | 135, 4 | 70, 29 | 47, 47 |
| go-redis, redis-py | 125, 4 | 59, 27 | 55, 55 |

## Figures

Three nodes and up to ten Go clients shared two cores of a busy machine. Each release had its own client. Waiters queue again as soon as they have released.
The figures are the median milliseconds from the start of a release to the next grant, in three runs of 3 s of each release, in turn. The last row's runs have four grants each.

| Waiters | Release 5 | This release |
|---|---|---|
| 1 | 2.2, 2.4, 1.3 | 2.1, 1.5, 1.5 |
| 2 | 3.4, 3.9, 3.4 | 3.1, 2.7, 2.8 |
| 100 | 9.1, 10.8, 12.2 | 6.9, 6.3, 7.3 |
| 1,000 | 116, 101, 101 | 7.9, 7.1, 6.6 |
| 1,000 that hold for 20 ms | 99, 112, 106 | 7.0, 4.2, 6.4 |
| 1,000 that hold for 1 s | 94, 92, 80 | 40, 24, 48 |

In one run each:

| | Release 5 | This release |
|---|---|---|
| Passing 1, 100, 1,000 and 4,096 that were just killed, ms | 104, 711, 1,009, 1,321 | 104, 148, 597, 1,046 |
| Grants of 20 ms in 5 s, to about 190 callers a second that give up after 0.5 s | 129 | 200 |
| Leases a second that nobody else wants, from 200 callers | 18,900 | 23,600 |
| Of 800 asyncio tasks, those served in 15 s | 4 | 320 |

## What is left

- After a hold of over a second, every pause has ended, so the release wakes all waiters. In the asyncio run that let one pass twenty, who then came back in order. A pause after the wake would avoid the herd.
  But it is stale if those before have given up meanwhile, and would then leave the lease idle for up to a second. It was not built.
- Each waiter asks again at a renewal. That is a small write, where it was a read of the whole line.
- A key with braces but no hash tag has its line in another slot, so its waiters race for good.

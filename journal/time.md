# Time

## The problem

Two reproductions on three nodes. One node came back with its wall clock an hour ahead, and ten-minute `SET NX PX` locks went to a second
holder. And a rolling restart made a 40 s lease last 74 s. Both had one cause: a state that came from the disk or a catch-up had no age. So
a lease started afresh, and an expiry fell back on the node's own wall clock.

## Where a restarted member gets the age

Only the chosen design was built. The others lost on paper.

| Option | Why not, or why |
|---|---|
| The median wall clock, for everything that has no age | Smallest. But leases would then depend on wall clocks, which they never did, and one bad time server moves most clocks at once. |
| A clock for each slot, sent in the sweep, with deadlines on it | One number would date a whole slot. But a takeover merges states of several epochs, whose clocks differ, so consensus would have to reason about time. |
| A map from ballots to times | Ballots rise with time, but a second's resolution over days of TTL has no bound. |
| One cluster clock, the greatest that anyone has heard | A node that lags seals a lease and then jumps forward, which ends it early. |
| The owner sends all ages after each catch-up | Every takeover catches every member up, so each failover would list all keys that have a TTL. |
| **An age for each state, asked for by whoever doubts it** | An age is a lower bound whoever says it and however late. It needs no epoch, no order and no retry timer. |

The first plan was to take ages from the owner. Asking all members is as simple, and also covers a rebooted node that becomes the owner before
it has asked. A sweep with equal digests sends no states, which is why the asking is apart from the catch-up. States that a catch-up does send carry
their age, since in a move the old members drop the slot before the new ones could ask.

Within a boot nothing need be asked: timed states have their date on disk, by the kernel's monotonic clock. The date is in the state's own record and
not the commit's, since the carry writes old states into new commits. A record in memory already had a date, so it gained only a flag, and heads did
not change.

Things that were easy to miss:

- A paused member reads old accepts when it wakes, and dated them as new. The frame's delay cannot be subtracted, since it may have been on the
  other leg. So such a state only counts as not exact, and is asked about.
- What a member learns must go to disk. Otherwise a rolling reboot and then a restart of all loses it.
- States of the older formats have no flag, so they get it from their heads as they load. Without that, one that was passed on in a catch-up would be
  stored with no date, and look as old as the data file at the next start.
- Containers can share a boot id and not a monotonic clock, so the time namespace's offsets are part of the clock's name.

## The time of day

It is needed for `EXAT`, for ids, and for expiries after all members have rebooted. A median is not enough: with one member away there are two
clocks, and no telling which is wrong. So there are two bounds, and each decision takes the one that makes a key last. The deadline that is
*written* matters as much as the clock that reads it: a slow owner used to store one that was an hour early.

Leases still use no wall clock. After a reboot of all members they are late by the outage and the idle time before it. A commit each second would
bound the second part, but would keep an idle disk busy.

## What it costs and gains

Both reproductions pass: 0 of 300 locks were given twice, and the 40 s lease ended after 41 s. 40 s of `regrid chaos` with clock jumps, kills and pauses
checked 5.9 million commands with no breach, now that wrong clocks no longer excuse an early expiry. The simulator catches nine planted mistakes of time.

A frame is 8 bytes longer, a commit 27, and a timed state's record up to about 10. Three nodes, 300,000 registers, a closed loop for 4 s, before and at 50cacf1:

| Workload | Before | After | Steal |
|---|---|---|---|
| `leases`, operations a second | 274,088 and 310,080 | 313,998 and 311,340 | 0.5 to 2% |
| `leases`, disk bytes a write | 487 and 471 | 505 and 501 | |
| `spread`, operations a second | 184,181 and 205,036 | 202,790 and 271,022 | 7 to 21%, so this says little |

The asking's pace of one page at each 5 ms tick is by design, and was not measured on millions of keys.

## What a million seeds found

Four seeds of about a million at f1791c5 ended a plain expiry early, by 0.15 to 11 ms. The checker reported two of them as refused attempts that had run,
which was only the first explanation that fitted. There were two causes. No lease was affected.

- **Clocks that are right still differ** (30048830, 30471301). After all machines had lost power, the deadline that one clock had set was judged by another, a few
  milliseconds ahead. We had allowed for a clock that is an hour wrong, and not for this. A deadline now counts as passed half a second late. It is only the fallback,
  so nothing else ends later.
- **The owner's monotonic clock ran 0.4% fast** (30203748, 30580584), as the simulator lets it. The key had lasted its full time by that clock. Here we changed the check and
  not the system: it now allows a plain expiry to be short by that rate, and no more. A lease's margin of 1% would make a day's quota a quarter of an hour late. A
  capped margin would show in `PTTL`. NTP keeps real clocks within 0.05%.

## An expiry must not guess while a member could tell

With all wall clocks stepped an hour, one reboot of three gave 137 of two million half-hour locks to a second holder. The rebooted node got its slots back before its
questions had reached them, and went by the deadline meanwhile. Nothing had told it when the asking was over, since a member that knew no better said nothing.

| Option | Why not, or why |
|---|---|
| Never use the time of day, as for leases | Simplest. But after a power cut a day's quota on an idle cluster would last up to another day. |
| Give a node no slots until it has asked | It must own slots after a power cut, and a cut-off member may be the only one that knows. |
| **Every question gets an answer, and the time of day counts only when all are in** | The look's number goes in the unused epoch, so the previous release understands it. Its answers do not count, which only makes an expiry late. |

The price: while a member is missing after a power cut, expiries are late as leases are. A write before the answers would fix that lateness for good, so a new owner asks about its slot out of turn. The
questions then travel with its sweep. In five runs with two million locks, none was given twice.

A lease also ends late if only three of five reboot, when the other two never had it. No one has its age then, so the promise was what was wrong. It now speaks of the members that hold the lease.

## A horizon must not pass the cluster's time

A receipt went when it was a window old, and lifted the horizon to its id's time. An id from a clock that was a quarter of a window fast thus took that much off every other client's window. Now the id's time
must be a window old too. That goes by the *latest* time, the bound by which ids are admitted. By the earliest, one slow node beside one that is down would keep all receipts until memory was full. So a fast
client beside a fast node, with a third down, is not covered: from inside, that cannot be told from one slow node.

A node also lent ids from its own fast clock, within one step. The first count of its neighbours' clocks came in the middle of the step, and marked as agreed the bounds that had been set before it. Lending now
reads the count itself. In five runs of twelve restarts, no key refused a right id.

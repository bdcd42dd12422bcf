# Overload, and the one-second deadline

Shedding has since been replaced: see [early-refusal.md](early-refusal.md).

## The problem

Fault runs showed two failures. Beside a flood, light clients had a p99 of about a second: a node let 65,536 requests into the
core before it held anyone back, and everyone queued behind them. And in an outage, commands that a connection had been holding
back got a fresh 900 ms when their turn came, so replies took up to 2 s.

## Where to measure

Requests queue in the inbox, on peer links, at the owner and for the disk, and most of that is on other nodes. So I did not put
CoDel on one queue. The front already sums the time from request to reply for its histograms, and `front/pace.go` reads those
sums every 50 ms. It uses the mean, not CoDel's minimum, since one idle owner would hide four busy ones.

Delay alone cannot tell a flood from a closed loop of 16,000 callers on a small machine, or from the wake of a failover. Hence
two more conditions before anything is shed: over 20,000 commands owed, and half a second of progress in which that did not shrink.

## Options

Five nodes and the generator shared three cores of a busy machine; one run each. 160 connections send `INCR` for 5 s. Five light
connections send 100 a second each, on schedule. The figures are ranges over the second to fifth seconds. The generator was a
throwaway program; `regrid chaos --faults overload` makes the first load.

**A flood that sends as fast as TCP allows**

| Option | Served, thousands/s | Refused, thousands/s | Light p50, ms | Light p99, ms | Light errors |
|---|---|---|---|---|---|
| Limits on length only (before) | 30-172 | 1-276 | 944-1,453 | 1,836-2,643 | 1,202 |
| Pace deep connections; refuse at 450 ms | 53-60 | 1,071-1,175 | 65-87 | 150-243 | 0 |
| Pace; shed all that has waited 50 ms | 19-31 | 2,014-2,808 | 145-304 | 361-561 | 0 |
| **Pace; shed at most 8 for each one served** | 49-69 | 1,024-1,201 | 63-97 | 160-287 | 0 |

**400,000 a second on a schedule, a little over twice what is served**

| Option | Served | Refused | Light p50 | Light p99 | Light errors |
|---|---|---|---|---|---|
| Before | 39-96 | 29-180 | 1,117-1,826 | 1,947-3,335 | 940 |
| Pace; refuse at 450 ms | 160-194 | 202-235 | 29-39 | 61-86 | 0 |
| **Pace; shed at most 8 for each one served** | 154-173 | 204-295 | 26-32 | 56-106 | 0 |

Pacing does all the good for light clients. Shedding is for the heavy ones, whose commands wait 50 ms before they run or are
refused, where they would wait 450. In the first second, while the delay is not yet known, the light p99 is about 300 ms. In the
second after the load it is 21 to 65 ms.

With `regrid chaos --mode alone --faults overload --rate 2000 --callers 64`:

| | p50, ms | p99, ms | Errors | Late | Takeovers | Peak MiB |
|---|---|---|---|---|---|---|
| Before | 7 | 1,180 | 318 | 155 | 9,272 | 209 |
| After | 36 | 143 | 0 | 0 | 1 | 146 |

## Wrong guesses

- That refusing is free. Shedding without a budget cut the served rate to less than half, because a sender that never waits
  refills the socket at once. Even at 450 ms, such a flood gets a million refusals a second, which here takes much of the CPU.
- That a connection which is held back is a heavy one. The fault run's callers share connections, and got 32 errors. A
  connection with at most 64 commands waiting is now never shed.
- That a route's deadlines are in order. Once held time counts, a request can be due before those ahead of it. Failing it alone
  could let an earlier command of its connection be sent again after it had run, so all that are ahead fail with it.

## Cost

Below 8,192 requests in flight on a node nothing is held back. `bench hot`, four runs each, gave 396,000 to 513,000 a second
before and 342,000 to 455,000 after, so this machine could not resolve a difference. `counters` at 80,000 a second took 25.8 and
25.4 µs of CPU an operation. `spread` with 16,384 callers and a node killed had no failed operation, nor had 400,000 writes through
`redis-cli --pipe`.

## The deadline

Input that is held back is dated (`front/arrivals.go`), and its age goes to the core. With
`--faults reboot-majority --rate 20000 --seed 542808794`, five nodes on three cores, the longest wait fell from 2,130 ms to
between 1,090 and 1,237 ms in three runs. Late commands were 510 before, and 103, 115 and 702 after. The deadline leaves 100 ms
for the way in and out. A traced fourth run (304 late) showed single steps of the core taking up to 271 ms while all slots changed
owner, with 0.6 of a core for each node, and an overdue request waits for the step to end. [Takeovers now take turns](failover.md); these
figures are from before that. Three nodes on the same cores had none late, before or after.

## Bulk loads

Plain commands are never refused early, but the deadline refused them anyway. A node reads 64 KiB ahead, which is 3,000 small writes. Once several loaders share the
window, that takes each of them longer than 400 ms. `redis-cli --pipe` does not try again. Five nodes on three busy CPUs, a million writes, one run each:

| Refused, with | 20 loaders | 50 | 200 |
|---|--:|--:|--:|
| A wait counts from arrival | 34% | 79% | 93% |
| **A plain command's wait counts from its connection's last success** | 0 | 0 | 0 |

Reading less ahead only moves the number of loaders at which it starts. Stamping a deadline on reading, with no dates for what the kernel holds, would give each 64 KiB a fresh
second in an outage. So the dates stay, but the sums of pauses and their two constants are gone: when reading resumes without a success, the kernel is asked how much it holds, and
exactly that is dated. The price is that a plain command deep in a pipeline that moves can take over a second. Its connection never waits that long for a reply.

The same kind, found by trying large values: one loader of 100 KB values put 128 MB in flight, since the window counted requests. 59% of its writes were refused or ended as `UNKNOWN`.
The window now goes by bytes, at 1 KiB and the operation for each request. Two runs then lost 0 and 0.4%, the latter on a disk that others were filling.

Restoring a test's earlier bound showed one more fault. Each connection that joined a full window took a whole share on top of it, so n floods held the window times ln n. Beyond five quarters
of the window, a connection now gets 16.
At twice the peak of spread writes, 333 and 364 thousand a second were answered in time, against 357 and 315 before these changes.

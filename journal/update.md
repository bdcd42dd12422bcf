# Update: compare-and-swap under contention

A swap can win only once a round trip, whoever sends it. So a loop of read, compute and swap gives a register about a thousand
updates a second here, and fewer as the losers' attempts slow the rounds down. `Update` has to do better without running the
caller's Go function on the server.

## Method

`BenchmarkContention` in `client/` has *P* clients, standing for processes, with *C* callers each increment one key for 2 s, lets
every call finish, and checks the sum. Three nodes shared one core and the clients another, with fsync on, on a machine that
was busy with other work (load 40 to 100 on 32 cores). Differences under about 30% are noise. All the options are in commit 3779c62.
Cells are updates a second, then p99 in ms.

## Folding is most of the gain

One run each.

| | 1 x 1 | 1 x 256 | 4 x 64 | 32 x 8 | 256 x 1 |
|---|---|---|---|---|---|
| Plain loop | 890, 2 | 480, 2,155 | 530, 2,093 | 440, 2,391 | 270, 2,541 |
| Loop with exponential backoff | 850, 3 | 670, 2,037 | 720, 1,959 | 620, 2,149 | 510, 2,274 |
| Fold a process's waiting updates into one swap | 760, 5 | 93,000, 9 | 49,000, 23 | 5,200, 232 | 180, 2,942 |
| Fold, and swap from the last known state | 1,050, 4 | 109,000, 9 | 51,000, 34 | 4,700, 383 | 180, 3,131 |
| The same, with a read sent behind each swap | 1,010, 5 | 116,000, 7 | 54,000, 30 | 4,700, 329 | 160, 3,143 |
| A Lua script at the owner, for comparison | 1,020, 3 | 49,000, 16 | 50,000, 21 | 57,000, 15 | 25,000, 24 |

A p99 of 2 s or more means that callers starved for the whole run. Folding multiplies the rate by the callers in a process, and
does nothing for processes with one caller each.

## Backing off between processes

Medians of three runs. All of these fold. The window is counted in measured round trips, up to 64.

| | 4 x 1 | 4 x 64 | 32 x 8 | 32 x 64, resting 32 ms | 256 x 1 |
|---|---|---|---|---|---|
| No pause, always read first | 600, 28 | 33,000, 29 | 4,100, 300 | 19,000, 313 | 170, 3,091 |
| Exponential: losers pause, a win resets the window | 880, 98 | 43,000, 99 | 5,200, 714 | 11,000, 940 | 470, 2,354 |
| Yield: the window outlives a win, and winners pause too | 1,060, 83 | 48,000, 118 | 3,600, 462 | 17,000, 443 | 460, 1,945 |
| Only winners pause; losers retry at once from a read behind the swap | 960, 36 | 44,000, 45 | 3,800, 235 | 22,000, 261 | 180, 2,939 |
| **Weighted**: yield, divided by the batch's size; winners read again | 960, 103 | 38,000, 32 | 4,300, 290 | 20,000, 230 | 460, 1,789 |

Weighted is kept. It behaves like no pause where batches are large, and like a full backoff where they are not, so it neither
starves a process nor collapses among many. Its price shows at 4 x 1, where the p99 is three times the best. With no contention
it never pauses or reads.

## Wrong guesses

- **Remembering the state would be a pure gain.** Under contention it puts the last winner a round trip ahead, so it keeps winning.
  With exponential backoff at 4 x 64 the median wait was 1 ms and the longest 0.6 to 1.6 s, against under 80 ms with weighted.
- **A read behind each swap would matter**, by saving the losers a round trip. It made no clear difference to rate or p99,
  and it made the connection handle calls with two replies, so it was removed.
- **Counting lost rounds would estimate the number of rivals**, and so give an orderly rota. Four such variants (`turns-*`, one run
  each) were no better at 32 clients and gave only 240 to 330 updates a second at 256.

No policy lifts the limit of one winner a round. The manual therefore sends keys that many processes write to `Add` and `Eval`,
of which the script was about 13 times faster at 32 x 8 and 50 times at 256 x 1.

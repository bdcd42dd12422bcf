# Rewriting one large hash tag on a tight disk failed writes

Found by a tester (a model), with no fault. It came with [the rule that no commit may lack room](../full-disk.md#no-commit-may-lack-room).

**How it showed.** One writer overwrote a hash tag of 560 MB on disks of 2 GB. It waited up to 2.25 s, and got `UNKNOWN` or `CLUSTERDOWN`. On 16 GB the longest wait was 0.04 s.

**Causes.** The first guess, that writes wait for the pass's allowance, was wrong. There were two others.

- A pass tried to keep each turn in one commit, so that a restart would waste none. For a slot too large for that it carried 32 MiB in every step. The node fell silent, and its commits were huge.
- The store wanted room for one more copy beyond the window, though the window held that very copy. So each pass made the disk full, and its end made it roomy. All slots changed hands every four seconds.

**Fix.** A turn goes in small steps for as long as there is room to begin it again. Only then, and only for a slot that fits into a step, does the rest go into one commit (`persist/carry.go`).
The store asks for the same reserve as before, but a window that has swollen does not make it full (`store/space.go`, `swell`).

| Single runs, three nodes on three cores | Errors | Longest wait |
|---|--:|--:|
| Small steps, but the last 32 MiB of any slot at once | 18, 2 | 0.67 s, 1.11 s |
| The same, and the disk does not count as full | 0 | 0.43 s |
| Small steps to the end | 0, 0 | 0.10 s, 0.11 s |

**Tests.** `TestAPassOverOneLargeSlotTakesSmallSteps`, which had commits of 16 MB before, and `TestACopyUnderWayDoesNotMakeADiskFull`. The one-slot case that was [left out under the race detector](full-disk-test-under-the-race-detector.md) runs there again.

**Cost.** None was seen. As before, a slot of over 32 MiB has room for one restart in mid-turn, and only up to the level at which the disk is full.

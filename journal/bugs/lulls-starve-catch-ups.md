# Catch-ups never got their assured share

A tester found it, before it was released.

**How it showed.** Three nodes shared a core, with 600,000 keys and a closed loop of 2,048 callers. One lost its disk. Its refill always went on, but slowly.

| Build | Seconds until healthy |
|---|---|
| 664a11cf, which has no [pace](../thaw.md) | 11, 7, 8 |
| With the pace | 46, 44, and over 62, when the load ended |
| A lull counts down | 11, 14, 8 |
| And one note counts for at most 100 ms | 27, 19, 54 |

The last row is the fix. It ran beside simulators on every core, and not alternately with the others. In the runs of 44, 62 and 54 s, one node owned four fifths of the slots or more. It refilled about 8,000, 6,000 and 11,000 keys a second.

**Cause.** The share grew to an eighth only after 10 s in which every grant was used up. A full core has lulls, and a trace showed about 15 a second. The wait never passed half a second there, and catch-ups were charged about 1.5% of the time.
The unit test and the simulator both had a constant load.

**Fix.** A grant that is left over shortens the wait by its own length. `TestLullsDoNotCostCatchUpsTheirAssuredShare` has a lull in every fifth.
The first try let a gap of 5 s between two notes count in full, which then took as long to run down. The simulator's story of full cores caught that.

The share still stopped growing once half of the grants were left over. [A later rule](../thaw.md#beside-saturated-owners) does not count them at all.

**Cost.** Not settled. At 100,000 writes a second on two cores, with a freeze of 4 s, the run's p99 was 7, 39, 148 and 477 ms before, and 88, 87, 54 and 434 ms with the first try, on a busy machine. The runs on separate machines came before this fix.

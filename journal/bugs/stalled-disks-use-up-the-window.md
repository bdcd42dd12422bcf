# An outage by stalled disks counted toward the retry window

**Found by** a tester, which was a model, in its check of a record against every promise. 80ced39 has it too.

**How it showed.** The disks of three of five nodes stalled for two windows. Afterwards 78 of 200 repeats got `IDEXPIRED`, though only 2.5 s of a window of 8 had passed outside the outage. No id ran twice.

**Cause.** Receipts age while their slot has an owner that is heard. An owner steps down once a write is stuck, and an idle slot has none.

## The first fix: a case for stalls

While a disk was stalled, each engine looked at its slots four times a second, and stopped the served time of those with no majority that could store a write. The script then gave 0 of 200.

But a disk is called stalled only after a second, so the first second of every commit still counted. Another tester, a model too, made three of five disks take 1.3 to 2.5 s for every commit.
Nearly all writes failed, and 78 to 147 of 200 repeats then got `IDEXPIRED`.

## The rule that replaced it

Served time passes while an owner is heard and a majority of members is not *lagging* (`paxos/served.go`). A member is lagging unless it is alive and its frames say that its disk is in time.
A disk is *late* while one of its records has waited for as long as a request may, 0.8 s, and for 0.9 s after that. The extra time pays back the start of the wait, which had counted because nobody could tell yet.
Slots are looked at when a member's state changes, and when their header does, so the timer went.

Frames had no flag left, so `Late` is sent from version 6. Until then a peer's `Stalled` stands in for it, which is the first fix.
The new flag lay above two that were read as a number by a division, and a peer that set it crashed the node. The stories and the default seeds passed; seed 642 showed it. I had not looked for other readers of the top bits.

| Option | Why not |
|---|---|
| Late after a *commit* of 0.5 s | Built first. With disks that froze for 0.7 s at a time, all 690 writes succeeded, and yet no receipt aged. A record's own wait tells that from commits of 0.7 s back to back, where it also waits for the one before, and most writes fail. It needs no threshold of its own either. |
| Go by `Slow`, which frames already had | It is set by one commit of 40 ms. A working cluster on such disks would keep its receipts until its memory was full. |
| Go by the requests that fail at the owner | That would cover narrow links too. But the other members need the count after a takeover, and one slot's trouble would stop all of its owner's slots. |
| Have the owner step down | Idle slots would stop answering reads, and a short stall of shared storage would cost a takeover of every slot. |
| Stop the node's clock for all slots | One hung disk would keep all receipts for good. |
| Take the stalled time off afterwards | Served time would run backward, and ages are unsigned. |

Five real nodes with a window of 8 s, of which three had their file systems frozen again and again for 16 s; one run each:

| Each freeze | Other writes that succeeded | `IDEXPIRED` of 200, ed15fc2 | Now |
|---|---|--:|--:|
| 0.9 s | all, so there was no outage | 200 | 200 |
| 1.3 s | 4 to 7% | 139 | 0 |
| 2.5 s | 3% | not run | 0 |

**Tests.** `TestReceiptsAgeOnlyWhileAMajorityOfDisksWorks` and `TestReceiptsAgeOnlyWhileAMajoritysCommitsAreInTime`, with four planted mistakes. The exhaustive search has no clocks, so it cannot show this.

**Cost.** Receipts take their memory for as much longer as the trouble lasts. A member that hears the owner but no majority counts nothing, so it keeps receipts for up to another window if it takes over.

**What still counts.** Time in which requests fail though the disks and the members are sound, as under overload or behind a narrow link.
The `IDEXPIRED` then comes only after a whole window by the clock, and is true. To stop the window under overload would keep receipts without bound just when most are made, and turn the overload into a full memory.

## It came back with the shards

A model that wrote none of the code ran the simulator's stories with four shards, which is the least that a real node has. They had run with one.
With three of five disks stalling for 700 ms at a time, an id expired inside its window again.

A disk is late if a record has waited for 800 ms, and each shard knows that only of its own records. The hub told the peers what any shard had found, but a shard went by its own finding for itself.
So one that wrote nothing counted its own node among the sound three. It now goes by what the peers are told (`Port.Late`).

`TestReceiptsAgeOnlyWhileAMajoritysCommitsAreInTime` runs with one shard and with four. The second failed before the fix.

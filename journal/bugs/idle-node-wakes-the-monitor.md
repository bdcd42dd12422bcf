# An idle node took half as much CPU again

**Found by** a model that wrote none of the code, beside ed15fc2: three idle nodes of one worker took 44 to 46 ms of CPU a second each, against 26 to 29. The machine was busy, so all figures are high.

**A wrong guess.** The node's four shards each have a tick. But the commit before the shards took 42.

**Cause.** The node slept 750 times a second, against 380, and `strace` showed the rest as sleeps of 20 µs. Those are Go's monitor thread, which any ordinary system call wakes from its rest.
The workers make only raw calls for that reason. The new check of the machine's generation read `/dev/kmsg` with an ordinary one, before each round of heartbeats.

**Fix.** That read never blocks, so it is a raw call too.

| In one run, side by side | Sleeps a second | CPU, ms a second |
|---|--:|--:|
| ed15fc2 | 400 | 24 |
| Before | 756 | 38 |
| After | 390 | 28 |

**Test.** None, since it is a matter of speed, and shows only on a machine with the driver vmgenid. The row `idle` of `scripts/figures.sh` measures it.

# A pipeline of large reads takes over a second

The rest of row 54, found by reading. **It is a stated limit: no fix keeps both promises.**

**How it shows.** 2,000 reads of 1 MiB in one pipeline took 4.2 s as `GET` and 4.4 s as `REG.GET`, with three nodes on three cores. No two replies were over 0.05 s apart.

**Cause.** Replies go in order, and a reply of 16 KiB or more excuses the commands behind it for the time that it may have taken to carry, up to the time that has really passed.

**Why it stays.** Without that excuse, such a pipeline would get `TRYAGAIN` for all but its first few hundred reads on a healthy cluster, against the promise that bulk work is slowed and not refused.
Nor would that keep the second: an error cannot overtake the values that are already on their way, and over 8 Mbit/s one value takes longer.

**What was checked.** The excuse does not lengthen an outage. When the majority was frozen in the middle of such a pipeline, all 1,800 commands that were left had their errors 0.51 s later.

**Fault runs.** `regrid chaos` fails if a command was late while neither its load nor a node was short of CPU; see [late-replies-in-pipelines.md](late-replies-in-pipelines.md).

# A narrow link uses up the retry window

Row K55 of the list that testers, models, made. **Open.** It is an error. The manual excepts overload and slow links, but the aim is that a retry always reveals the outcome.

**Tried:** a node says that it is late while any of its links is jammed, so that [served time](stalled-disks-use-up-the-window.md) stands still. One run each, on one shared core:

| | Of 200 writes |
|---|---|
| As it is | 5 had succeeded when the first `IDEXPIRED` ended the run |
| Late while jammed | None got `IDEXPIRED` in 40 s. 36 succeeded, and the rest still got errors |

So the script passes, but it was not kept. By reading, one narrow member jams a link of every other node, and then no receipt ages in a cluster that serves well. One team's large values could so fill all teams' memory.
Nor does it cover one overloaded owner, since a majority must be late.

**Left to try.** Stop the ageing only for the keys whose repeats fail. A forwarder would have to tell the owner of those that it cannot send.

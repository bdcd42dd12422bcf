# Two disks that are filled just before a burst can stop a slot

[The engine's rig](bulk-load-wedges-full-disks.md#a-large-disk-beside-two-small-ones) had shown it to the author of the window. It was reproduced on real nodes, and later [mended](../reserving.md#disk).

**How it shows.** On a nearly empty cluster, two disks of three lose all their free room, and twelve writes of 1 MiB follow within milliseconds. In 2 of 4 runs one or two slots could not be read 8 s later.
It did not show in 5 runs in which the clients began to send only then, nor with a second in between.

**Cause, by reading.** A member's word on its room counts the file system's free space, and is up to a quarter of a second old. Owners propose more than the file has secured, which is 5 MiB at first.
A majority then refuses those states, and every takeover must finish them. By arithmetic, a file with over about 100 MB of data has secured more than all windows together.

| Option, argued and not built | Verdict |
|---|---|
| Tell owners only of the room that is secured | Every small cluster would have 16 KiB in flight, and one large write from each owner still overruns it. |
| Let a takeover leave out a tail that no majority can hold | It needs every member's promise to know that the tail was never chosen, and a new rule of consensus. |
| Secure 64 MiB from the start where the disk has it, without counting as full where it has not | The thing to try. It was not tested. |

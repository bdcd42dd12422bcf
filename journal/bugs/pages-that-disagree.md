# Pages of the manual disagreed

**Found by** the models that listed the promises of f835d525. They named 24 places.

| The pages said | Now |
|---|---|
| Any two disks may be lost; fewer after `resume` | Both hold. `resume` lowers only the number of *old* disks, as the guarantees say. |
| Deletes go on at full memory; some stop at 110% | Those without an id always go on. One whose receipt is larger than the value would be growth. The guarantees link to that. |
| Three exceptions to the second; crowded joins wait longer | The promise stands, and the rest is a known issue. |
| A lease is late only if all members reboot; in an upgrade, if some do | Format 5 [cannot do better](rival-before-the-cut-makes-a-lease-late.md). The guarantees name that exception at their top. |
| No step of a clock moves an expiry; a backup moves an old `EXAT` | [The same](backup-moves-an-old-deadline.md). |
| One wrong clock changes nothing; the owner's shifts a window | The recipes were wrong. `TIME` is held within the majority's bounds, in `Vote.SetClock`. |
| A replaced original never counts; a clone's may | A clone that shows no sign [cannot be told](more-old-disks-than-promised.md). Old disks says so. |
| No node dials outside its row and column; a prefix links it to all | Commands was wrong. It needs every owner in reach, and no direct link. |
| Large values and floods hold nobody up; they do | The promise stands. What is left is among the known issues, to which the changelog's lines on release 6 now point. |
| Five members are awaited; not those declared lost | Point 5 names both ways out. |
| Each command is atomic; five are not across slots | The first sentence names them. |
| `NOTAPPLIED` means never; a passed `ack~` id can get it | Only a caller that breaks its lane's rules sees that. The table says so. |
| Another error means not applied; `IDEXPIRED` tells nothing | Both hold, since the clients turn it into `UNKNOWN` if an attempt may have run. |
| A binding goes as an expiry would; `PERSIST` leaves it | Reworded. |
| A roster holds more than a reply | [Mended](roster-cannot-list-a-citys-drivers.md). |
| Storage had text twice | Deleted. |
| Packages need `+command`; they do not | `+@connection` includes it. |
| Any other error changed nothing; an unlisted code may have run | Both hold. The specification allows for a later server's codes. |
| A Go failure has two outcomes; `ErrStepFailed` | It is no `*client.Error`, and the page says so. |
| Commands keep their order; calls swap at `MOVED` | [No node says `MOVED`](calls-change-places-at-a-moved.md) any more. The order is promised for one connection, and a client that changes its table by itself uses another. |
| Only one team need stop for its import; all versions jump | Both hold, and stand in one section. |
| Nothing listens without credentials; the backups' port does | That rule is for nodes. Security names the other port. |
| 30 s to stop; 35 s | 30 s. |
| Releases 3 and 4 upgrade as operations says; that covers 5 | The steps are the same, with release 5's binary. |

A model read the whole manual again at the end, and found these too:

| The pages said | Now |
|---|---|
| An unknown script aborts a transaction; only its step fails | On real nodes, only its step fails, unless the transaction has an id. Commands was wrong. |
| Users share connections without a limit; one gets seven eighths | Security was out of date. |
| The data file has format 6; the finish brings 7 | 7. |
| "This release" has the published speeds, and ran on twenty machines | That was release 6. |
| Polls, vouching, quiet links and the new expiries wait for the finish | Only in an upgrade from release 5. |
| An upgrade keeps all guarantees; it refuses imports | Operations names that. |

No test compares prose.

# A newcomer follows the manual

A model that had seen neither regrid nor its source followed the tutorial, resize, back-up and recover at a0edd0b3, on local processes without credentials. No person has tried the pages.
A power cut was `kill -9` and an emptied `--marker-dir`. Full memory, late nodes, a reboot while two are away, torn copies, automatic repair and a change of address were read, and not tried.

Every command of the tutorial gave what the page shows. No key was missing after the resizes, the restore or the recovery.

| Page | Stumble, now mended |
|---|---|
| Tutorial | *Owner* was not explained, nor the replies of `REG.SET` and `LEASE.ACQUIRE`, nor why `status` suddenly needs `--addr`. |
| | "No longer at version 3" makes sense only if one knows that a token is a version. That tokens may differ was said after their last use. |
| Resize | *Replicas* and *repair* were not explained, and "serves" meant "treats". Nothing said why a moved directory needs `resume`, or that `node remove` waits. |
| | `--replicas 5` was refused after a node had been removed. The page said only that regrid "may ask" for a flag. |
| Back up | `backup schedule` failed, since its directory must exist. `--replace` failed on a whole backup, since it needs a prefix. |
| | "Left out, and counted" and the wait of 30 s were riddles. "One team's keys" did not say that they are a prefix. |
| Recover | *Member* and *owner* had no link. "Loses its slots" sounded like lost data, and "a quarter of them" like clients. *Volume* and *disk* were one thing. |
| | "Six such waits" and "the same holds for one of four" were not understood. |
| | The last recipe ended with two copies of five, and did not say to add nodes. |

## What the product does

These were reported, and have since been mended: see [the early resume](bugs/resume-too-early.md) and [the advice](bugs/misleading-advice.md).

- Once, on an overloaded machine, `regrid resume` found nothing to resume, and after 36 s advised running `regrid resume`. It had probably come before the nodes had met.
- `regrid recover` suggests `import --slots` for every listed slot, without the page's warning that this brings back deleted keys.
- "Watch for virtual machine snapshots", in `regrid status`, reads as an order.

## Shortening

Datagrams went from 1,588 words to about 1,240, mostly by leaving the byte layouts and statuses to `internal/datagram`, which had them already. From-redis went from 1,363 to about 1,280.
Concepts and the guarantees were not shortened: nearly every sentence is a promise, its exception or its reason. The manual is still far above 28,000 words.

# Pages that disagreed

**Found by** a tester, which was a model, as it listed the promises (row 72). It found sixteen contradictions, and nine places where the manual promised less than the project's brief.

In eight the system had to keep the stronger statement:

| No. | The two statements | Outcome |
|--:|---|---|
| 1, 11 | Two old disks of five are survived; after a power cut only one was | The default is [strict](two-reverted-volumes-lose-a-write.md). Fewer are survived only on the operator's word. |
| 3 | Deletes go on when memory or a disk is full; not with ids, and not on Btrfs or ZFS | [Deletes with ids](own-client-cannot-delete-when-full.md) and [Btrfs](full-btrfs-stops-the-nodes.md) are mended. ZFS and snapshots are a known issue. |
| 4 | A lease ends within a second; it lasts 1% longer than asked | **The 1% stays**, so a lease of 1,000 s ends 10 s after its time. See below. |
| 7 | `NOTAPPLIED` means that it never ran; it may have | [Mended](resolve-denies-a-write-that-ran.md). |
| 8 | Every unknown write has an id to resolve; `Update` has none | `Update` has one, and `Acquire` settles its own grant. |
| 9 | Waiters are served in order; in about the order | Both pages say the first. |
| 16 | Outages do not count toward the retry window; `Resolve` gives up by the id's age | Both pages say the first. |

The 1% is what keeps two leases from overlapping when the owner's clock runs faster than the holder's. A cap of 750 ms would meet the second, but cover only 0.02% for a lease of an hour, and the kernel lets
`adjtime` alone change the rate by 0.05%. So the two promises cannot both hold for a long lease, and the one that is safety wins. The page on guarantees says from which moment the second counts.

In the other eight the behaviour was as designed, and one page left it out or misstated it:

| No. | Now says |
|--:|---|
| 2, 14 | The changelog of release 4: lane ids work at the ceiling for a twentieth more, and only bulk loads of plain commands are never refused. |
| 5, 6 | Guarantees: any delete breaks a lease, and a transaction's failed step does not undo the others. |
| 10 | Operations: the change into shards takes a moment, and the seconds are the backlog from before it. |
| 12 | README: members that are declared lost are not waited for. |
| 13 | Operations: only nodes that start beside a bare majority stay unready. |
| 15 | Storage: formats 1 to 4 open, and a file keeps its cluster's version. |

The nine are limits of the design, or bugs with files of their own. The README's "Limits" names each limit.

**Test.** None; only text changed, but for item 3.

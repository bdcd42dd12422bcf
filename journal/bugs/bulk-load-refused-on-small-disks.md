# A bulk load that fitted was refused on small disks

Made by [the window for a disk's room](bulk-load-wedges-full-disks.md), and found by its tester (a model).

**How it showed.** On three disks of 40 MB, 12% of 60,000 piped `SET`s got `TRYAGAIN`. On 600 MB none did.

**Cause.** Members told owners what one engine may store in one step, which is a twelfth of their slack. Under 2 MiB that reads as nothing, and owners then had one write in flight, while the front had thousands.
But it was the wrong figure. A member that has no room in a step refuses for a moment, and is caught up. Only the brim refuses for good.

**Fix.** Members tell how far they are from the brim. Less than 16 KiB may always be in flight, as one write of any size could be before. A write for which the owner's own step has no room waits, where it was refused.
`awaitsRoom` runs once for each try, and looks at the members only beyond those 16 KiB.

**A wrong guess.** The first report was that the front should hold the load back. That would have needed a second window, and left the load at one write for each round trip.

**Test.** `TestSmallDisksTakeABurstThatFits`. Before, 200 of its 2,000 writes were done. The script passed 5 of 5, and on disks of 16 MB.

**Cost.** None was seen.

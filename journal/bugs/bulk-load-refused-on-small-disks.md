# A bulk load that fits is refused on small disks

Made by [the window for a disk's room](bulk-load-wedges-full-disks.md), and found by its tester (a model). **Open; no fix has been tried.** It is in `test/known`. The fix stays, since wedged slots were worse.

**How it shows.** On three disks of 40 MB, 12% of 60,000 piped `SET`s get `TRYAGAIN`. On 600 MB none does.

**Cause, by reading.** The owner lets few writes be in flight, while the front has thousands under way. Those are refused after 400 ms. The front should hold them back instead.

# A repeated PXAT stores its deadline a millisecond late

Made by [the fix for leases that were late after a pause](lease-late-after-a-pause.md), and found by its tester (a model). **Open; no fix has been tried.** It is in `test/known`.

**How it shows.** `SET k a PXAT T`, all wall clocks step back a second, and `SET k b PXAT T` again. `PEXPIRETIME` then gives T+1. By reading, the shift quota then refuses bookings after a repeated `PEXPIREAT`.

**Cause.** Members tell a new expiry from an unchanged one by its deadline, so `setExpiry` adds a millisecond to a new one that has the old deadline. For `PXAT` it should keep the sealed expiry, or mark the change elsewhere.

# A lease is late by the outage of the members that hold it

Row 52 of the list of known bugs. The manual admits it, and a tester, which was a model, reproduced it. **No fix is possible** that keeps leases from overlapping.

**How it shows.** Two nodes of five are stopped while a lease is granted. The other three lose power, the two start, and 10 s later the three return. The lease ends 10 s late.

**Why.** Take a second history. The three ran on for those 10 s, cut off from the two. They granted the lease a moment ago, lost power, and came back at once with wall clocks 10 s further on than they should be; or their wall clocks were 10 s slow until the reboot set them right.
Every disk, every monotonic clock and every wall clock then reads as in the first history. The two have run for 10 s, but never heard from the three, so they cannot place the grant before their own start. In the second history the holder's stopwatch has the whole term left, and ending the lease "on time" would give it to two holders.

Only trust in wall clocks tells the histories apart, and leases promise not to overlap whatever those say. A lock that may rest on them is `SET NX PX`, which does go by the time of day here.

Counting the machine's uptime before the process started would shorten the outage a little. It was left out, since containers can shift that clock.

The [idle time before the outage](lease-late-by-idle-time.md) is counted. The tester's script still failed, by the outage alone, and so did it under [format 6](../expiry.md): a lease of 20 s was held after 31 s.
This is now a [stated limit](../../docs/clocks.md#when-all-members-have-rebooted), and the script is retired. `TestOneWrongClockEndsNoLockEarly` has a lease that is late by its outage and no more.

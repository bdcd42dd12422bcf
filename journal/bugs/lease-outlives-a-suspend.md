# A lease looked held after its machine was suspended

**Found by** an earlier reading of the code, which left it since tokens cover it (row 61 of the known bugs).

**How it showed.** I could not suspend this machine, so I stopped the clock that a suspend stops. For Go that is a `synctest` bubble with a sleep in the kernel, and for the others a mock. A whole lease's time later, the Go client's `Err` was nil, and Python's and JavaScript's `remaining` were as large as at the grant. go-redis went by the same clock.

**Cause.** All four read `CLOCK_MONOTONIC`, which stands still in a suspend, as do their timers.

**Fix.** The stopwatch takes the larger of that clock and `CLOCK_BOOTTIME`. Node.js has the second only as `os.uptime()`, in steps of 10 ms. Off Linux the wall clock stands in, whose jump ahead only ends a lease early. Holders look at the stopwatch at least every 0.25 s, so the signal follows soon after the machine wakes.

**Test.** `TestLeaseRunsOutWhileTheMachineIsSuspended`, for both Go clients, and its like in Python and JavaScript.

**What I rejected, and got wrong.** The wall clock everywhere would be simpler, but a step of it would then cost a holder its lease, and clients promise to ride those out.

**Cost.** Four wake-ups a second for each lease that is held.

**What is left.** A virtual machine whose hypervisor hides a pause from every clock. Only the token covers that.

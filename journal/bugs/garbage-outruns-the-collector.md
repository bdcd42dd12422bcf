# Garbage took a node past --max-memory while the collector was behind

**Found by** CI, where `TestRewritesOfLargeValuesStayWithinTheBudget` saw 259 MiB of 256. It is what was left of [the rewrites' bug](large-rewrites-pass-max-memory.md) on starved cores.

**How it showed.** Three nodes and 24 writers of 1 MiB share three cores. From 147e907 on the test failed in nine runs of nine, with peaks of up to 274 MiB. Before that it passed, with 230 to 248.

**Cause.** A refused write of 1 MiB still makes 3 MiB of garbage, and clients that try again at once made 400 MB a second on each node. Go's memory limit is soft: once collecting takes half the CPU,
the runtime stops making allocators help, and the heap grows until the cycle ends. The backstop only refused more, which made no less garbage. So nothing bounded the peak.
147e907 added some bytes to each slot's bookkeeping. That it thus left less room between collections is a guess: the heap profiles are too coarse to show it.

**Fix.** Between turns, every 2 ms, a worker weighs the runtime (`node/collector.go`). If that holds more than the table leaves of the budget, all workers wait for a collection.
They wait again only once it has grown by an eighth, so memory that is live cannot stop a node for good.

**Tests.** The test above, unchanged, and `TestWorkersWaitForGarbageButNotForWhatIsLive`.

**Cost.** In that test a node stands still about twice a second, for 60 to 210 ms. It did no fewer writes for that. A node that is far from its budget never waits.

## Wrong guesses

- That the test was flaky. It had passed in one full run after 147e907, but alone it failed each time.
- That the padding of the [races on narrow links](one-narrow-link-is-not-avoided.md) took the memory. The commit before them fails too.

## What is left

At 128 MiB what is live nearly fills the budget, so the script in `test/known` still shows a peak of 135 to 150 MiB, where it showed 138 to 156.

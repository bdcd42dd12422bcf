# Reports that nobody awaited kept a node "slow", and stalled a removal

**Found by** `TestMixedReleasesKeepEveryPromise`, on six cores of a busy machine. It failed in four runs of four. No promise about data was broken.

**How it showed.** After a storm, `regrid node remove` had not ended in two minutes, while clients were served as usual. `regrid status` timed out, or called three nodes slow and a third of the slots held back.

**Wrong guesses.** I first suspected the new keys of tickets, and then a slot that needed a second `resume`. A dump of the goroutines showed the cause at once: 28 and 65 of them waited for a report, at two nodes.

**Cause.** A node describes its slots a few at a time, in a 24th of a shard's time, and made one such pass for each caller in turn. A caller that gave up stayed in the line. Once the line was longer than a caller's patience, each asked again, and commands asked other nodes too, which asked the slow one. So the line did not get shorter. The steward needs these reports to let slots move. Release 8 has the same code.

**Fix.** All who wait share the next pass. None joins one that has begun, so each still sees every slot as of a moment after it asked.

**Rejected: dropping callers that have given up.** If they come faster than passes end, each pass would begin just before its caller's deadline.

**Left.** A pass still takes longer the more callers it has. And release 8 passed the same test in two runs of two, so some change since may have made a pass slower or callers more frequent. I read the changes to the node and profiled one, and found none.

**Test.** `TestThoseWhoWaitForAReportShareOnePass`, which fails if each caller gets a pass of its own. With the fix, the fault run passed three times of three.

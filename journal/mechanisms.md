# The tuned mechanisms

## The problem

A model-written review of cc079a9 counted 42 mechanisms that had each been added for one symptom, some to offset others. The plan was to measure each alone on the
new engine, and to put five general ones in the place of about 25.

**They were not measured one by one.** Most were added for loads on separate machines or under saturation, and a comparison on a shared host
needs several runs of each. A mechanism was deleted where its cause had gone or a general one covered it. The others were kept on the
evidence of the journal entry that brought them in. So some of those may be idle now.

| Mechanisms | Now | Evidence |
|---|---|---|
| Naps, seats, roaming, time slices, huge pages for Go's heap, touching pages ahead, ballast, steps on other threads | One pool of workers; the table in an arena. A short kernel wait and plain pinning came back | [workers.md](workers.md), [table.md](table.md); deleted together |
| Trimming | Kept: an idle node gives Go's heap back | [memory.md](memory.md) |
| The slab for parts | The same arena | [table.md](table.md) |
| Prefetching | Kept, with a real prefetch instruction | [rounds.md](rounds.md) |
| High descriptors | Kept, beside the keeper | [failover.md](failover.md) |
| The client window and shedding | The window, which refuses early when a backlog stands | [early-refusal.md](early-refusal.md) |
| Dating held input | Unchanged | |
| Quotas of the front, the inbox, the router and receipts | One memory budget, and a deadline that travels with a forward | [memory.md](memory.md) |
| The compile ration | Deleted: scripts compile off the engine, and are metered | [interpreter.md](interpreter.md) |
| The step budget, the costly window, jams | Kept | [backlog.md](backlog.md) |
| Five rules for a saturated network | Kept, in `link`. A packet budget with AIMD was not built | [saturation.md](saturation.md) |
| Relays and tunnels | Kept, in `link` | [fan-in.md](fan-in.md) |
| Three silence limits, and "indispensable" | One detector with two steps | Below |
| Probation; slow, stalled and full disks | One `Health` in each frame, and one `Fit` | |
| Awaited slots first; ranks | Kept, in `elect` | [failover.md](failover.md) |
| Sparing members, pushing recent states, the repair window | Kept, in `repair` | [catch-up.md](catch-up.md) |
| Move pacing | Kept, in `rebalance` | [moves.md](moves.md) |
| Doubling the moves | Deleted. It answered a wrong diagnosis | [moves.md](moves.md) |
| Five paced scans | Each in its own package. One scheduler was not built | |
| The hot-slot balancer, heirs, the retry budget | Kept. Hedging came beside the client's patience, and did not replace it | [heirs.md](heirs.md), [hedging.md](hedging.md) |

## Seven that no test missed

A second model-written review, of 8df9e75, counted about 53 mechanisms, and switched seven off together without failing a test. Each now has a story in
`sim/elections_test.go` that was seen to fail without it, or has gone.

| Heuristic | Now | Without it |
|---|---|---|
| `Slowed`, which adds the standing queue to timers | Kept | In a failover on a full network, 59% of the reads fail, not about 28%. |
| Probation | Kept | A node that fails six times gets its slot back, and so fails over, six times and not once. |
| Pushing recent states | Kept | A member that missed 3 writes of 300 registers is sent 4,400 bytes, not under 1,500. |
| The limit on campaigns | Now a pace; see [failover.md](failover.md#the-pace-of-campaigns) | All of 101 idle slots are taken over beside the one that is awaited. The simulator has no cost of CPU, so the story counts them. |
| The quarter-trip wait | Replaced: a late member waits before it refuses | The takeover takes one more round trip. |
| The rank penalty for a member that is behind | Deleted | No story was found. It saved a fetch at most, and after a restart of all it cost every slot two ranks. |
| The gap for the mean delay | Kept off short paths; see [saturation.md](saturation.md) | Near the network's capacity the p99 is 50 ms, not 8. |

Of two signals for "no majority", one is left ([cut-off.md](cut-off.md#one-signal-for-no-majority)), and so is one of two measures of a frame's delay. The bound on
a frame's own lateness serves both the deadlines of forwards and the exactness of dates, which used to go by the round trip.

**The count has hardly fallen.** Four were added in the same work, each with a story or a test: the rests of a failed search, brisk heartbeats only on busy links of a large cluster, the
distance in the front's window, and laps between maps. Ticking on the wall clock has only its [measurement](idle.md). 

## Each one switched off

The seven were a sample. So every rule that affects only speed was given a switch, through an overlay, and switched off alone. Counted so finely there are
far more than 53: a review's one mechanism, such as tunnels, is a dozen rules. One build has all the switches, which makes a trial take seconds and not a rebuild.

| | Switched off | No test noticed |
|---|--:|--:|
| The engine | 125 | 64 |
| The front, the cluster map, registers, workers and the transport | 49 | 6 |

The simulator's random seeds were left out of this, since they look for wrong answers. Some of the 61 that were noticed were noticed by luck, in a story about something else, and
got a direct test too. The list is now `sim/heuristics`, which has 175 entries and fails if a test stops failing without its heuristic.

**Only six were deleted, and I had expected twenty.** Nearly every rule that looked idle showed its worth at the first story that was written for it:

| Heuristic | With it | Without it |
|---|--:|--:|
| The gap for the mean delay: p99 of reads near the network's capacity | 8 ms | 50 ms |
| Silence allows for a stranger's path: needless questions of a forwarder 90 ms away | 0 | 108 |
| No heartbeats for a prompt answer: frames for ten forwards | 20 | 50 |
| Corners before the guide: packets that a hot slot's members relay | 45 | 2,015 |
| Tunnels end with their relay's link: a read after the relay is killed | under 30 ms | 220 ms |
| A shorter head start: a read by a forwarder that cannot dial the owner | under 250 ms | 510 ms |
| A search in vain speaks for all slots: a refusal by a node that is cut off | under 1 ms | 515 ms |
| Future members are told the owner: a read of a slot that waits to move | under 50 ms | fails |
| Probation doubles: failovers of a node that fails six times, every 3 s | 2 at most | 6 |
| A shortest tenure: hand-overs in 5 s while two nodes disagree | 5 at most | 20 |

| Deleted | Commit | Why nothing misses it |
|---|---|---|
| Reopening a tunnel that has been idle for 5 s | 70d6a2e | It kept a write without an id from ending as unknown. Such a write is now lent an id, and sent again. |
| A word to the far end when a tunnel is closed | 70d6a2e | Its next frame is answered with that word anyway. |
| A question counts as a wish for heartbeats | 70d6a2e | An asker that gets no answer makes that wish itself after 20 ms. |
| A quarter of the hand-overs in a step unless the node is retiring | 4a58465 | While there are clients, the gap between hand-overs allows fewer still. |
| A second, slower average of the queue | 5286f43 | In squeezes of three strengths, four seeds each, there were 0, 35 and 71 false takeovers with it, and 0, 31 and 71 without. |
| A first heartbeat at once to a stranger that asks | 5286f43 | An owner that holds a request ticks every 5 to 10 ms anyway. |

These six were judged in the simulator and by argument. The saturated network of [saturation.md](saturation.md) was not built again.

### What this does not show

- **A story does not show that a rule is worth its price.** The bound of eight paced moves at a time got one, and within the hour was found to be why removals were slow. It went in ad8fb91.
- **Many tests of one part show that the rule acts, and only argue that it helps.** The stories in `sim` and `engine` show the harm itself. In the squeezes above, the whole allowance of silence
  for a queue gained nothing either (0, 26 and 69), since patience follows pauses. It stays because a real queue drops packets, which the simulator's never does.
- **The gap for the mean delay also costs.** With round trips of 0.5 to 1.5 ms and room to spare, it takes the jitter for a queue: the p99 is 8.4 ms, and 3.7 without it. It breaks even at about
  four fifths of the load in the first table. A gap that is tried, and kept only if the delay then falls, might have both. That needs a real network to judge.
- Bursts of two frames gain only 0.1 to 0.3 ms of a median of 3, on such a network.
- Only one heuristic was off at a time. Two that cover for each other would both have been found unnoticed, but two that offset each other would both pass.

These were not switched off. They concern the cost of the processor or real time, which no deterministic test sees, so they rest on the loads of `scripts/figures.sh` and on their entries:

| Mechanisms | Evidence |
|---|---|
| Pinning, time slices, the short kernel wait, yielding before Go preempts | [workers.md](workers.md), [rush.md](rush.md), [idle.md](idle.md) |
| Prefetching; huge pages, and touching them ahead; spare buffers | [rounds.md](rounds.md), [table.md](table.md), [rush.md](rush.md) |
| Runs of writes; commits by a worker, and its rests | [runs.md](runs.md), [commits.md](commits.md) |
| The keeper and high descriptors | [failover.md](failover.md); each also has a test of its own |
| Trimming; the pace of laps, of tidying and of spreading slots over shards | [memory.md](memory.md), [moves.md](moves.md), [shards.md](shards.md) |
| The back-off of dials; gathering edits of the map; the pace and fan-out of gossip | [peer-links.md](peer-links.md), [cluster-map.md](cluster-map.md). **None of these was measured alone.** |

**A wrong guess.** My first story for the mean delay gave the same figures to the nanosecond with the gap and without. The stories add their delay after the cluster is founded, so
each link had once seen a round trip of 45 µs, and counted as a short path for good. No story had ever run that rule.

### The table

| Heuristic | Test that fails without it |
|---|---|
| **Pacing** | |
| Gap for a standing queue | sim: `ASaturatedNetworkMakesLargerFramesAndNoFailover` |
| Gap for the neighbours' queue | sim: `AFailoverOnAFullNetworkAnswersMostReads` |
| Gap for the mean delay | sim: `QueuesThatComeAndGoHardlyLengthenTheTail` (new) |
| No such gap on a short path | pacing: `QueuesThatComeAndGoPaceOnlyARealNetwork` |
| Gap for a crowded node | sim: `ForwardsToACrowdedOwnerShareFrames` |
| A crowd is many links | pacing: `AFewBusyStrangersAreNoCrowd` (new) |
| Bursts of frames | pacing: `APacedLinkThatHasRestedSendsTwoFramesAtOnce` (new) |
| No gap before a full frame | pacing: `AFullFrameIsNotHeldBack` (new) |
| Trials without pacing | sim: `APathThatGrowsUnderLoadIsNoQueue` |
| Failed trials grow rarer | pacing: `AQueueThatFailsItsTrialsIsMostlyPaced` (new) |
| A steady delay becomes the path's | pacing: `ABusyLinkLearnsThatItsPathIsLonger` (new) |
| A resting link's delay is the path's | sim: `NearNodesMeasureTheFarOneAndDoNotWaitForIt` |
| A bound on the path's length | pacing: `ALinkAtRestBehindALongQueueStillShowsIt` (new) |
| A frame's own lateness | engine: `ARequestIsNotBlamedForAnEarlierPause` |
| Timers allow for the queue | sim: `AFailoverOnAFullNetworkAnswersMostReads` |
| The queue is forgotten by halves | sim: `AFailoverOnAFullNetworkAnswersMostReads` |
| **Failure detection** | |
| Silence allows for the queue | link: `APacketThatIsLostInAQueueIsNoFailure` (new) |
| Silence allows for a stranger's path | sim: `AFarForwarderDoesNotSuspectTheOwnerThatItAwaits` (new) |
| Brisk heartbeats | sim: `AForwarderSoonFindsAFrozenOwnersSuccessor` |
| Brisk only if busy in a large cluster | sim: `ATrickleOfRequestsInALargeClusterBringsNoFloodOfHeartbeats` |
| Brisk after any message in a small one | link: `OneMessageMakesALinkOfASmallClusterBrisk` (new) |
| Not brisk while paced | link: `APacedLinkPromisesNoBriskHeartbeats` (new) |
| Patience follows pauses | link: `APeerThatKeepsPausingIsSuspectedOnlyOnce` (new) |
| Less patience with an awaited stranger | sim: `AForwarderSoonFindsAFrozenOwnersSuccessor` |
| Suspected before lost | sim: `AStallInABareMajorityCostsNoFailover` |
| Suspicion between ticks | link: `AFrozenPeerIsSuspectedOnTime` (new) |
| Probation | sim: `ANodeThatKeepsFailingIsNotGivenItsSlotBack` |
| Probation doubles | sim: `ANodeThatFailsEveryFewSecondsSoonKeepsNoSlot` (new) |
| An unheard peer is told | engine: `ANodeThatCannotSendRefusesAtOnce` |
| No heartbeats for a prompt answer | sim: `AForwardThatIsAnsweredInTimeCostsNoHeartbeat` (new) |
| An isolated node is unfit | link: `ANodeThatHearsFewOfItsNeighboursAsksForNoSlots` (new) |
| Adrift | sim: `NodesWithoutCopiesRefuseEverySlotAtOnce` |
| Idle ticks keep to the wall clock | timing: `NodesAtRestTickTogether` (new) |
| Timers skip the node's own pauses | sim: `APauseOfAllNodesCostsNoFailover` (new) |
| Not brisk before a long step | sim: `ASlowMoveCostsItsNodeNoSlot` (new) |
| **Dials and tunnels** | |
| The grid | sim: `AnOwnerInALargeClusterHasFewLinks` |
| Dials are spaced | link: `ManyRequestsAskForOneDial` (new) |
| A direct link's head start | link: `ANeighbourThatIsSlowToDialGetsNoTunnel` (new) |
| A shorter head start for a forwarder | sim: `AForwarderThatCannotDialTheOwnerSoonGoesRound` (new) |
| First knocks go through all neighbours | sim: `TheOneNeighbourThatCanRelayIsSoonFound` (new) |
| Later knocks go through one | sim: `ADeadNeighbourCostsFewKnocks` (new) |
| Knocks slow down | sim: `ADeadNeighbourCostsFewKnocks` (new) |
| A new offer after lost welcomes | engine: `ALostWelcomeDoesNotBlockTheTunnel` |
| Knocks round a silent link | sim: `ABridgeCarriesRequestsWithoutAnError` |
| No such knocks behind a queue | link: `OnlyOnACalmNetworkIsASilentLinkTakenForACutOne` (new) |
| Knocks through a guide | sim: `AnOwnerThatIsCutOffFromAllButItsMembersGetsNoMoreCallers` |
| Corners before the guide | sim: `AHealthySlotsMembersRelayLittle` (new) |
| No tunnel through a young link | engine: `AWriteWithoutAnIDOutlastsAHiccup` |
| A knock's late copy is ignored | link: `ALateCopyOfAKnockReopensNoTunnel` (new) |
| Another relay after a failure | sim: `AForwarderTurnsFromAKilledRelayAtOnce` (new) |
| Tunnels end with their relay's link | sim: `AForwarderTurnsFromAKilledRelayAtOnce` (new) |
| A relay reports a break | sim: `ARelayReportsAKilledOwnerAtOnce` |
| Packets wait for a dial | sim: `AForwarderSoonFindsAFrozenOwnersSuccessor` |
| **Forwarding** | |
| A late request is refused | forward: `ARequestWithLittleTimeLeftIsRefusedAndNotSent` (new) |
| A short wait for a former owner's answers | forward: `AFormerOwnersAnswersAreAwaitedOnlyBriefly` (new) |
| Large forwards wait for a jam | engine: `LargeOperationsWaitForAJammedLink` |
| A member keeps a question | forward: `AQuestionIsAnsweredOnceThereIsAnOwner` (new) |
| Questions slow down | sim: `MembersWithoutAMajorityAreLeftAlone` |
| A failed search rests | sim: `MembersWithoutAMajorityAreLeftAlone` |
| One member is asked first | forward: `OneMemberIsAskedFirstAndThenAll` (new) |
| A search in vain speaks for all slots | sim: `ANodeThatIsCutOffRefusesSlotsOfMembersThatItNeverTried` (new) |
| A failed search keeps its members in view | sim: `NodesWithoutCopiesRefuseEverySlotAtOnce` |
| Members that are adrift do not count | sim: `NodesWithoutCopiesRefuseEverySlotAtOnce` |
| A slot without a quorum refuses | engine: `AMajorityOnlyInNameRefusesAtOnce` |
| A slot whose members are out of reach refuses | engine: `ANodeThatCannotSendRefusesAtOnce` |
| Ids are lent | sim: `ForwardedWritesWithoutIDsRideOutAFailover` |
| No ids are lent to a node short of room | forward: `AWriteIsLentAnIDUnlessTheOwnerIsShortOfRoom` (new) |
| **Execution** | |
| A budget for each step | engine: `AnOwnerRefusesWhatItCannotRunInTime` |
| Cheap operations may overdraw it | engine: `ACheapOperationDoesNotQueueBehindCostlyOnes` (new) |
| A window for costly operations | engine: `LargeWritesDoNotPileUpBeforeTheDisks` (new) |
| Costly operations wait for a jam | engine: `LargeOperationsWaitForAJammedLink` |
| Large operations get half the room | engine: `LargeWritesLeaveRoomForSmallOnes` (new) |
| Overdue operations are swept out | engine: `WhatCannotRunInTimeIsRefusedBeforeItsTurn` (new) |
| A busy register stays open | engine: `ABusyRegisterAmongIdleOnesTakesFewStates` (new) |
| **Elections** | |
| Ranks | elect: `MembersCampaignInTheOrderOfTheirClaims` (new) |
| Longer ranks for idle slots | elect: `AnIdleSlotIsLeftToABetterMemberForLongerThanAnAwaitedOne` (new) |
| Ranks allow for the round trip | elect: `ABetterMemberGetsTimeForItsRoundTrips` (new) |
| Ranks move up | elect: `AMemberMovesUpWhenABetterOneFails` (new) |
| Fit members first | elect: `MembersCampaignInTheOrderOfTheirClaims` (new) |
| Members that have not restarted first | elect: `MembersCampaignInTheOrderOfTheirClaims` (new) |
| Better tiers first | elect: `MembersCampaignInTheOrderOfTheirClaims` (new) |
| The heir next | engine: `TheSecondInThePlacementInherits` |
| A named successor first | elect: `ANamedSuccessorGetsAHeadStart` (new) |
| Long waits are reviewed | elect: `WaitsThatBeganAmidCongestionEndSoonAfterIt` (new) |
| Awaited slots first | sim: `IdleSlotsAreTakenOverAFewAtATime` |
| A pace for idle slots | sim: `IdleSlotsAreTakenOverAFewAtATime` |
| A bound on campaigns under way | elect: `CampaignsThatGetNoAnswerDoNotPileUp` (new) |
| Idle slots are left to a member at work | elect: `AnIdleSlotIsLeftToAMemberThatIsFillingOthers` (new) |
| Failed campaigns back off | elect: `FailedCampaignsGrowRare` (new) |
| No first campaign without a majority | elect: `NoCampaignStartsUntilAMajorityIsHeard` (new) |
| Links last from one campaign to the next | sim: `AFormerMemberAmongEmptyFellowsDropsItsSlot` |
| A pre-vote waits for news of the owner | elect: `APreVoteIsAnsweredOnceThereIsNewsOfTheOwner` (new) |
| A candidate that lacks much gives way | engine: `ACandidateThatLacksMuchLeavesTheSlotToTheHolder` |
| A winner serves behind its first sweep | paxos: `NoReplyLeavesBeforeATakeoversSweepIsChosen` (new) |
| **Catch-up** | |
| Large changes spare members | engine: `ALargeRewriteGoesToABareMajorityButGrowthToAll` (new) |
| Slow members are spared first | engine: `ALargeChangeDoesNotWaitForASlowDisk` |
| Growth spares none | engine: `ALargeRewriteGoesToABareMajorityButGrowthToAll` (new) |
| Receipts spare none | engine: `ABusyRegistersReceiptsGoToAllMembers` (new) |
| Spared members are recalled | engine: `ReadsDoNotDelayTheRecallOfASparedMember` |
| Recent states are pushed | sim: `AMemberThatReturnsIsSentWhatHasChangedAndNoListing` |
| A window for catch-ups | repair: `AnUrgentCatchUpLeavesTheWindowToOthers` |
| Urgent catch-ups pass it | engine: `AnUrgentCatchUpDoesNotWaitForRoomInTheWindow` |
| Few catch-ups start in one step | sim: `AReturningMemberIsNotCaughtUpInAllSlotsAtOnce` (new) |
| A full member is tried seldom | sim: `AMemberAtItsBrimIsSeldomTried` (new) |
| A stalled member is not caught up | engine: `AnswersDoNotPileUpBehindAStalledDisk` |
| An owner without progress steps down | engine: `AnOwnerWhoseMajorityStoresNothingStepsDown` (new) |
| Pages count as progress | engine: `ATakeoverHasTimeForAsLongAsItsMajorityTakesPages` |
| **Moves** | |
| Moves are paced for clients | engine: `MovesArePacedOnlyForClients` |
| Not so after a loss | engine: `MovesArePacedOnlyForClients` |
| Hand-overs wait for such moves | sim: `NoSlotIsHandedToANodeThatIsBeingFilledInAHurry` (new) |
| A gap between hand-overs | sim: `HandOversAreSpreadOverTimeForClients` (new) |
| A longer gap after a large move | rebalance: `AMoveThatCopiesMuchDelaysTheNextLonger` (new) |
| A late step makes up for it | rebalance: `ALateStepMakesUpForThatButIdleTimeDoesNot` (new) |
| A shortest tenure | sim: `OwnersThatDisagreeOnThePlacementDoNotPassASlotToAndFro` (new) |
| No slot goes to a slower disk | engine: `ASlotGoesBackOnlyToADiskThatHasRecovered` |
| Future members are told the owner | sim: `ASlotIsFoundThroughMembersThatItHasYetToMoveTo` (new) |
| Former members ask the owner | sim: `AFormerMemberThatMissedItsDropLetsTheSlotGo` (new) |
| **The disk** | |
| A stalled disk gives its slots away | engine: `ASlotGoesBackOnlyToADiskThatHasRecovered` |
| A stalled disk takes little | persist: `AStalledDiskTakesFewRecords` (new) |
| The watermark lags | persist: `RegistersInUseAreSeldomCarried` (new) |
| The file shrinks without writes | persist: `TheFileShrinksAfterDeletionsWithoutMoreWrites` (new) |
| A full disk carries more | persist: `AFullDiskKeepsLittleMoreThanWhatIsLive` (new) |
| A small commit's block is filled | sim: `ShardsAtRestDoNotKeepOldCommits` |
| A large share is carried over several steps | persist: `AnEngineCarriesForAnotherInShortSteps` (new) |
| **Admission** | |
| A window on requests in flight | front: `FloodFillsOnlyTheWindow` |
| Newcomers to a full window get little | front: `FloodFillsOnlyTheWindow` |
| The window follows the delay | front: `StandingBacklogIsPacedAndThenRefused` |
| The window allows for the base delay | front: `PacingLeavesRoomForDistance` |
| The window allows for distance | front: `ALongerPathIsNoOverload` |
| Early refusals | front: `StandingBacklogIsPacedAndThenRefused` |
| None while the backlog shrinks | front: `OnlyAStandingBacklogIsRefused` |
| Refusals count as backlog | front: `RefusalsGoOnForAsLongAsTheFlood` (new) |
| Abandoned commands do not run | front: `CommandsOfAClientThatGaveUpDoNotRun` |
| Held input is dated | front: `TimeHeldBackCountsTowardTheDeadline` |
| Input in the kernel is dated | front: `CommandsThatTheKernelKeptThroughAnOutageAreRefused` |
| A moving bulk load waits | front: `ABulkLoadThatMovesIsNeverRefused` |
| A large reply excuses waits | front: `TheTimeToCarryLargeRepliesDoesNotCountAgainstLaterCommands` (new) |
| Deep pipelines wait first | front: `DeepPipelineLeavesRoomForOthers` |
| Large requests are refused first | front: `LargeWritesDoNotCrowdOutSmallOnes` |
| Expected replies count | front: `ClientThatDoesNotReadIsPushedBack` |
| A greedy connection is closed at once | front: `HeldMemoryIsBoundedHoweverSlowEvictionsAre` |
| **The cluster map** | |
| A margin for moving a hot slot | placement: `BalanceEndsWithTwoEachAndStays` |
| Minor hot slots stay | placement: `AMinorHotSlotIsNotWorthAHandOver` (new) |
| No hot slot for a busier node | placement: `BalanceLoads` |
| A strained node is relieved | placement: `BalanceLoads` |
| Slack in a group's share | placement: `ANewcomerTakesAFewLongRuns` (new) |
| A margin for being far | placement: `OwnersAndHeirsComeFromTheBestTier` |
| A refusing node is fully busy | cluster: `ARefusingNodeIsFullyBusy` |
| Two looks before a move | cluster: `OnlyAStrainedNodeIsRelievedAtTheFirstLook` |
| One look for a strained node | cluster: `OnlyAStrainedNodeIsRelievedAtTheFirstLook` |
| A moved slot stays | cluster: `ASwingingLoadIsNotChased` |
| A rest after a move | cluster: `ALargeClustersMapIsSeldomChangedForLoad` |
| Heirs for hot slots | cluster: `NoSurvivorInheritsTwoHotSlots` |
| Heirs stay | cluster: `ANoisyLoadChangesHeirsSeldom` |
| A returning node's slots count as its own | cluster: `AReturningNodeGetsOnlyItsOwnHotSlots` |
| Cool slots go back | cluster: `HeirsAreForgottenWhenTheirSlotsCool` |
| Distances are recorded together | cluster: `DistancesThatChangeAtAboutOneTimeAreRecordedTogether` (new) |
| A distance must hold | cluster: `ADistanceIsRecordedWithoutFlapping` |
| Calls are spread over a lap | cluster: `AnOutageDoesNotSwampTheSteward` |
| No repair in a large outage | cluster: `RepairIsPacedAndHeldBackInAnOutage` |
| Hot is relative to the median slot | cluster: `OnlyASlotThatStandsOutIsHot` (new) |
| Shards only after lasting strain | cluster: `OnlyLastingSaturationByManySlotsAsksForShards` |
| Two cores shard only if the sockets leave room | cluster: `FewCoresAskForShardsOnlyIfTheSocketsLeaveRoom` (new) |
| A refusing node's slots weigh more | placement: `BalanceLoads` |
| **Registers** | |
| Rewritten values stay in the head | register: `AValueOfAKilobyteIsInTheHeadUntilItIsEdited` |
| Edits are sent as splices | register: `OnlyTheLastValueOfARoundTravels` |
| A hot register's receipts get an index | register: `HotRegisterHoldsAboutOneReceiptALane` |
| Acknowledged packs are dropped | register: `ReceiptsFollowLanesAndNotTheRate` |
| A second attempt at a diff | register: `SmallEditsMakeSmallChanges` |
| **Workers** | |
| Input is read first | poll: `APoolReadsFirstUnlessRepliesPileUp` |
| Unless replies pile up | poll: `APoolReadsFirstUnlessRepliesPileUp` |
| Rests follow the load | poll: `RestsFollowTheLoad` |
| An absent driver is replaced | poll: `OthersServeAndStepWhileTheDriverIsStuck` |
| The driver goes wide | node: `WidthFollowsTheWorkThatOthersCouldTakeOver` |
| A pool of two divides its work | poll: `AHelperWritesRepliesAndReadsNothing` (new) |

## One failure detector

The three limits existed because calling a peer dead was dear: its answers were forgotten, and it had to be caught up in each of its slots. So the limit
was 150 ms where a takeover was wanted, and 450 ms where the peer was needed for a majority.

The cost and the decision are now apart. A *suspect* is still sent everything, and its next frame clears it, but its slots may be taken over if a majority
agrees. Only a peer that stays silent for 450 ms is *lost*. Suspicion can then come soon, and it adapts to the longest pause that the peer has come back from.

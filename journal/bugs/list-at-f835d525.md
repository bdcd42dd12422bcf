# The bugs of f835d525, and what became of them

Rows N were new at that release, and rows K were those that the project's own records admitted. Testers, which were models, made the list.
An open bug's test is in `test/known/bugs`, and [the README](../../README.md#known-issues) describes it. No fix of an open row has been tried since the release, unless its file says so. Other names in lower case are cases of `clients/SPEC.md`.

| Row | State | Test | Files |
|---|---|---|---|
| N1 | fixed | the two tests themselves | [1](two-flaky-tests-of-node-and-front.md) |
| N2 | fixed | TestARefusalUndoesTheWholeTransactionOrScript, TestNoScriptHidesAPanic | [1](limit-leaves-half-a-transaction.md) |
| N3 | fixed | TestACopyMakesItsSourceEvictNothing | [1](copy-makes-redis-evict-its-keys.md) |
| N4 | fixed | TestAnImportThatIsCutShortOrDisturbedSpoilsNoCollection, TestAbandonedPagesAreDropped, TestAPageThatFindsNoRoomChangesNothing | [1](overwrite-at-a-limit-ruins-a-collection.md) |
| N5 | fixed | TestAStubOfRelease6IsNotCopiedAndIsMended | [1](rename-of-a-half-restored-collection.md) |
| N6 | fixed | TestARestoreInPagesReplacesAllOrNothing | [1](two-imports-spoil-a-collection.md) |
| N7 | fixed | TestAKeyThatIsRenamedUnderSteppedClocksKeepsItsEnd | [1](rename-under-stepped-clocks-ends-a-key.md) |
| N8 | fixed | TestDumpsOfTwoPagesOfASlotNeverShareAReply, TestARestoredSlotIsOneMomentOfTheOriginal | [1](export-holds-half-a-transaction.md), [2](export-loses-a-renamed-key.md) |
| N9 | fixed | TestACutShowsTheMomentAtWhichItBegan, TestAnExportFromRelease6LacksNothingThatLasted | [1](export-lacks-a-held-lease.md), [2](export-drops-keys-that-are-kept-alive.md) |
| N10 | fixed | TestACutShowsTheMomentAtWhichItBegan, TestAnExportFromRelease6LacksNothingThatLasted | [1](export-holds-a-lease-without-its-keys.md) |
| N11 | fixed | TestAHalfRestoredCollectionIsNotTakenForAbsent | [1](export-lacks-a-collection-being-overwritten.md) |
| N11 (restore's half) | fixed | TestAnImportThatIsCutShortOrDisturbedSpoilsNoCollection, TestAbandonedPagesAreDropped, TestAPageThatFindsNoRoomChangesNothing |  |
| N12 | fixed | TestRecipesStayWithinTheirTeamsPrefix, TestRecipesHeedWhatEarlierOnesHaveStored | [1](team-backup-lacks-the-recipes-keys.md) |
| N13 | fixed | TestACopyFailsIfItsSourceChanges, TestACopyRefusesASourceThatItCannotTell | [1](copy-misses-a-failover-of-its-source.md), [2](copy-takes-one-shard-for-all.md) |
| N14 | fixed | TestARecoveryServesNoTornCopyUnasked, TestASlotThatIsFoundedAnewIsEmpty | [1](recover-shows-half-a-transaction.md), [2](recover-leaves-keys-in-an-empty-slot.md) |
| N15 | fixed | TestAGoErrorNamesTheKeyThatHasTheReceipt, TestAGoBatchKeepsTheOrderOfSpelledCommands | [1](go-commit-resolves-at-the-wrong-key.md), [2](go-batch-runs-a-read-only-script-too-early.md) |
| N16 | fixed | TestAKeyMayComeAndGoWhileItsWatchIsOnItsWay, TestAFollowerIsCurrentOrIsToldThatItIsNot | [1](subscriber-misses-a-deletion.md) |
| N17 | fixed | TestACopyEndsAtTheSameMomentAsItsSource, TestRenamesDoNotKeepAKeyAlive |  |
| N18 | fixed | TestAStampFromALostHistoryGuardsNothing | [1](stamp-passes-after-a-restore.md) |
| N19 | fixed | TestTheImportOfOneTeamLeavesAnothersIDsAlone | [1](resolve-denies-an-imported-write.md) |
| N20 | fixed | TestARestoredLeaseHasANewToken | [1](restore-revives-a-bound-key.md) |
| N21 | fixed | TestVersionsPassTheFloorOfASecondImport; TestNothingIsImportedDuringAnUpgrade (not run without the fix; it inverts a test that passed) | [1](second-import-lets-versions-repeat.md), [2](overwrite-before-the-finish-repeats-a-version.md) |
| N22 | fixed | TestACopyNamesAHashWhoseFieldExpiresAsItIsRead, TestACopyOfNothingFailsAndNamesEveryPrimarysDatabases | [1](copy-keeps-expiring-fields-for-ever.md) |
| N23 and twin | fixed | TestAVolumeThatReturnsToItsMachineMakesNoLockLate, TestEachStayOnAClockHasABootOfItsOwn | [1](volume-that-returns-makes-leases-late.md) |
| N24 | fixed | prefix-out-of-reach | [1](js-follower-with-a-key-is-never-told.md) |
| N25 | fixed | listing-before-pong | [1](ping-ends-a-listing-that-never-began.md) |
| N26 | fixed | keyless-in-place, unknown-keys | [1](scan-overtakes-a-write.md) |
| N27 | fixed | new-release | [1](old-catalog-lets-a-release-overtake.md) |
| N28 | fixed | TestClientsOfRelease5CannotFollowAPrefix | [1](released-package-follows-a-prefix-in-silence.md) |
| N29 | fixed | TestABoundKeyAndItsLeaseKeepTheirOrderBehindSlowScripts | [1](pipeline-passes-a-leases-end.md) |
| N30 | fixed (a score of 5,120 bytes or more WITH an exponent is still refused) | TestOddArgumentsMeanWhatTheyDoInValkey | [1](small-differences-from-valkey.md) |
| N31 | fixed | TestAnyWriteMayFailOrFallShort, TestAFollowerMayBeEvictedInTheMiddleOfAMessage | [1](follower-that-hangs-up-crashes-the-node.md) |
| N32 | fixed | TestATeamCannotRaiseOthersVersions, TestAScriptCannotRaiseOtherKeysVersions | [1](team-raises-other-teams-versions.md) |
| N33 | fixed | TestOwnersGetNoPatternThatHiddenKeysCouldMatch | [1](scan-cursor-confirms-hidden-names.md) |
| N34 | backups fixed; scans fixed but for one case, which is open | TestMembersOfOneHashAreDumpedInPagesThatFit, TestAScanListsEachMemberOfOneHashOnce | [1](fields-of-one-hash-stop-backups.md), [2](scan-cannot-pass-members-of-one-hash.md) |
| N35 | fixed | TestARateCountsStepsAndSurveys, TestOneUserCannotTakeAllTurns, TestAScanThatMatchesSlowlyEndsWithinAPage |  |
| N36 (views) | fixed | TestCutsShareOneBoundAndTheLargestUserGivesWay, TestOneUsersViewsDoNotHoldUpAnothersBackup | [1](views-pass-the-memory-limit.md) |
| N36 | receipts and bindings fixed | TestRoomGoesByTheWholeOperation |  |
| N37 | fixed (from the finish on) | TestTeamsKeepTheirIDsApartAndARetryMayChangeItsUser, TestUsersThatShareLaneNames, TestACommandWithTheSameHashGetsNoReplyAboutHiddenKeys | [1](anothers-lane-makes-a-write-run-twice.md), [2](resolve-shows-another-teams-reply.md) |
| N38 | fixed | TestAProbeInItsHandshakeOutlastsAStrangersNewcomers | [1](stranger-fails-the-probes.md) |
| N39 | fixed | TestEveryCallOfTheOperatorsSurvivesANodeWithoutACluster | [1](configure-crashes-an-empty-node.md) |
| N40 | fixed | TestAnyWriteMayFailOrFallShort | [1](slow-follower-makes-a-node-close-its-clients.md) |
| N41 | fixed | TestAFollowerIsCurrentOrIsToldThatItIsNot | [1](resubscribing-wedges-a-prefix.md) |
| N42 (returning node) | fixed at V7, while a majority of others is up | TestAMemberWithNoRoomForADraftIsRefilled, TestAMemberBeginsNoDraftThatWouldTakeItsDiskPastTheBrim, TestAMemberReturnsToACollectionThatItCannotHoldTwice | [1](returning-node-never-fits-a-collection.md) |
| N42 | the trim only: now refused up front. | TestATrimOfALargeSortedSetRemovesFewOrKeepsFew, TestNoCommandGoesThroughAllOfTheLongestList, TestAStepThatCannotFitItsBudgetIsRefusedBeforeItBegins |  |
| N43 | fixed, and two more stops with bound keys | TestAnOwnerProposesNothingThatMembersAtTheirBrimRefuse, TestMembersAtTheirBrimTakeTheEndsOfBoundKeys | [1](delete-of-an-absent-key-stops-a-full-slot.md) |
| N44 | fixed | TestATrimOfALargeSortedSetRemovesFewOrKeepsFew, TestNoCommandGoesThroughAllOfTheLongestList, TestAStepThatCannotFitItsBudgetIsRefusedBeforeItBegins | [1](large-trim-deposes-every-owner.md) |
| N45 | partly fixed | TestALargeSubscribeTakesSeveralVisits, TestSubscriptionsCountAsHeldBeforeTheyAreConfirmed, TestListingsTogetherGetEveryOtherTurn | [1](many-subscribers-at-once-stall-a-node.md), [2](new-followers-fail-others-scripts.md) |
| N46 | fixed | TestAMemberRemovesWhatTheOwnerHasForgottenAPageAtATime, TestAnEmptiedSlotServesWhileItsMajorityNeedsAMemberWithTheOldKeys | [1](emptied-tag-stalls-a-returning-node.md) |
| N47 | fixed | TestAReplacedDiskIsNotAwaitedAfterAPowerCut | [1](power-cut-during-a-refill-waits.md) |
| N48 | fixed | TestANodeThatWasLeftBehindDoesNotDefeatResume | [1](old-node-defeats-resume.md) |
| N49 | fixed | TestABackupsMemoryDependsOnNeitherZerosNorTinyMembers | [1](backup-outgrows-the-charts-memory.md) |
| N50 | fixed | TestANodeWhoseDiskAloneIsFullIsNotReady | [1](rollout-takes-the-pod-beside-a-full-disk.md) |
| N51 | fixed | TestANodeStartsAnewWithoutItsBinary | [1](node-without-its-binary-cannot-start-anew.md) |
| N52 | fixed | TestRoomGoesByTheWholeOperation | [1](full-node-refuses-a-delete-of-several.md) |
| N53 | fixed | TestAGrowthThatIsHeldBackLeavesTheRoomToARepair | [1](held-growth-spoils-a-repair.md) |
| N54 | fixed (needs a file system that punches holes) | TestADeletedDirectoryIsPutBack, TestADeletedFileIsPutBackOnAFullDisk | [1](deleted-data-file-is-not-put-back.md) |
| N55 (followers) | open | overdue-key-ends-its-prefixs-followers | [1](overdue-key-ends-its-prefixs-followers.md) |
| N55 | MSET and FLUSHALL fixed; followers open | TestAnOverdueKeyCanBeReplacedAmongOthers, TestAFlushDeletesAnOverdueKey | [1](overdue-key-blocks-others.md) |
| N56 | fixed | TestARenamedKeyKeepsBothEndsOfADisputedExpiry |  |
| N57 (sorted set) | fixed | TestACopyTakesASortedSetWhoseLowestMembersAreLong | [1](copy-leaves-out-a-sorted-set-that-fits.md) |
| N57 (rate, fifth export) | fixed | TestAnExportGoesAtItsUsersRate, TestAFifthCutWaitsAndHoldsUpNoOtherUser | [1](team-with-a-rate-cannot-export.md), [2](fifth-export-fails-another.md) |
| N58 | fixed | test/alerts.yml | [1](no-alert-when-backups-never-start.md) |
| N59 | fixed | slow-upload-of-words | [1](large-write-of-small-words-never-arrives.md) |
| N60 | fixed | read-only-first-key, read-only-first-step, TestAGoClientNeedsNoRightToWriteWhatItReads | [1](read-only-first-key-fails-a-transaction.md) |
| N61 | fixed | refused-pattern, no-room-for-pattern, withdrawn-pattern | [1](goredis-refused-pattern-ends-all-subscriptions.md) |
| N62, t2/5 | fixed | php/once_test.php | [1](php-example-fails-at-a-kill.md) |
| N63 | fixed | TestAChangedPackageHasANewVersion | [1](package-upgrade-leaves-the-old-code.md) |
| N64 | fixed, in the changelog | none of the project's own | [1](changelogs-rights-stop-a-node-going-back.md) |
| N65 | fixed | TestRecipesListARosterThatFitsInNoReply | [1](roster-cannot-list-a-citys-drivers.md) |
| N66 | fixed | test/alerts.yml, TestEveryNodeShowsThatTheClocksAreSplit | [1](dead-cluster-raises-no-critical-alert.md), [2](split-clocks-fire-no-alert.md), [3](failing-requests-alert-cannot-fire.md) |
| N67 | fixed | test/containers/leftover.sh | [1](leftover-job-founds-unasked.md) |
| N68 | fixed | TestOrderOutlastsAJumpOfTheNumbers, TestAnImportLeavesAWaitingLineAlone | [1](import-upsets-a-waiting-line.md) |
| N69, t2/goredis-cluster-watch-gets-moved | fixed | TestWhatIsNeverMoved | [1](goredis-without-redirects-gets-moved.md) |
| K1 | impossible if the hypervisor tells nothing; the proof holds |  | [1](reverted-with-memory.md) |
| K2 | impossible; the cited files had only part of the proof, so I wrote it |  | [1](more-old-disks-than-promised.md) |
| K3 | impossible; the proof holds | TestEmptyingANeededDiskIsNeverAdvisedAndNeverSilent | [1](operator-empties-a-needed-disk.md) |
| K4, K100 | fixed | sim.TestAGrowthNeedsAWordIfASlotHasHadTwoMembers, explore "two members, then five", e2e TestGrowthAsksForTheOperatorsWordIfASlotMayHaveHadTwoMembers | [1](two-snapshots-serve-after-a-growth.md) |
| K5 | impossible to tell; the proof holds. Refusing would refuse every key that expires in any power cut, so I did not extend K6's decision to it |  | [1](cut-after-a-step-ends-keys.md) |
| K6 | fixed (refused) | TestAStepThatARebootMostlyUndoesEndsNoKey | [1](reboot-undoes-most-of-a-step.md) |
| K7 | fixed (refused) at owners of this release; an owner of release 5 or 6 keeps its rule | TestAStepAndAPowerCutEndNoKeyOfFormat5 | [1](step-and-reboot-before-the-finish-end-keys.md) |
| K8 | fixed for a deadline that has passed at the export; one still to come is restored as given | TestABackupKeepsAKeyWhoseDeadlineCameFromSlowClocks | [1](backup-moves-an-old-deadline.md) |
| K9 | fixed | TestTheLastFullBackupOutlastsThoseOfAnEmptiedCluster, test/alerts.yml | [1](flush-pushes-out-the-last-full-backup.md) |
| K10 | fixed | TestARestoredLeaseHasANewToken | [1](import-revives-a-superseded-token.md) |
| K11, K12 | fixed | TestClusterPortListsEveryKey, TestClusterPortRefusesEveryStockCount | [1](cluster-clients-miscount-keys.md) |
| K13 | fixed, but for a list that was read before the ports were turned on, which no node can tell | TestOnlyOneOfTheNodesWithoutAClusterPortCounts | [1](sums-repeat-keys-without-cluster-ports.md) |
| K14 | picked or replaced JavaScript options: fixed where they can be seen; a stock client's resend: impossible | sockets.test.js | [1](picked-options-lose-the-package.md) |
| K15 | fixed | TestCopiedOptionsKeepTheirTLSOrDoNotConnect, TestADialerCannotDropTLS | [1](goredis-options-hide-a-callers-id.md) |
| K16 | impossible; the proof holds for leases. For expiries it is K5's pair mirrored, but clocks that are slow by MORE than the outage can be noticed; only refusing every timed key for life would help. Not done |  | [1](lease-late-without-all-rebooting.md) |
| K17 | impossible in format 5; the proof holds |  | [1](rival-before-the-cut-makes-a-lease-late.md) |
| K18 | impossible | TestFormat5StoresALengthAndADeadlineAlike (the proof's premise) | [1](backup-moves-an-old-deadline.md) |
| K19 | impossible; argument checked |  | [1](backup-moves-an-old-deadline.md) |
| K20 | fixed | TestACopyOfNothingFailsAndNamesEveryPrimarysDatabases | [1](copy-of-an-empty-database-succeeds.md) |
| K21 | fixed | TestClusterPortServesAnyKey | [1](calls-change-places-at-a-moved.md) |
| K22 | fixed | TestClusterInfoCountsTheSlotsThatCannotBeRead | [1](cluster-info-is-ok-in-an-outage.md) |
| K23, K27, K28 | break no promise |  |  |
| K24 | fixed | TestCopiedOptionsKeepTheirTLSOrDoNotConnect, TestADialerCannotDropTLS | [1](goredis-copy-sends-the-password-in-the-clear.md) |
| K25 | breaks no promise: it is X5's stated limit |  | [1](floors-and-cursors-tell-of-other-keys.md) |
| K26 | fixed, also for [TLS buffers](one-user-still-takes-all-connections.md) | TestOneUserCannotTakeAllConnections and its neighbours, TestOneUserCannotFollowAllPrefixes | [1](one-user-takes-what-is-shared.md) |
| K29 | open | full-snapshotted-disk-stops-the-nodes |  |
| K30 | open | damaged-file-keeps-the-room |  |
| K31 | open | crowded-joins-never-settle |  |
| K32 | fixed, by the fix of N45: all four seeds were traced to that cause | TestNewFollowersOfManySlotsFailNoTransaction | [1](healed-seeds-are-refused.md) |
| K33 | fixed | TestLinksThatLosePacketsAreGoneRound | [1](lossy-link-fails-requests.md) |
| K34 | impossible: a stated limit |  |  |
| K35 | fixed for transactions and bound keys; open for scans | TestTransactionsAndBoundKeysGoOnWhileTheMajorityNeedsALaggard, scan-waits-for-a-whole-catch-up | [1](transaction-waits-for-a-whole-catch-up.md) |
| K36 | impossible beside a DEAD member (a write needs two copies) |  | [1](full-member-cannot-stand-in.md) |
| K37 | open; no fix was built | large-value-holds-up-its-slot | [1](large-value-holds-up-its-slot.md) |
| K38 | XFS: open | full-xfs-costs-a-vote | [1](false-sign-after-two-stalls.md) |
| K39 | fixed for uplinks; saturated cores are not tried | TestNoOwnerIsBenchedForValuesThatWouldFillAnyUplink | [1](full-uplink-benches-a-sound-node.md) |
| K40 | fixed | TestAHerdThatTricklesInIsServed | [1](herd-on-a-large-value-is-refused.md) |
| K41 | open; a matter of speed | hasty-senders-get-nothing-in-time | [1](hasty-senders-get-nothing-in-time.md) |
| K42 | fixed | TestABackupFitsIntoAClusterLikeItsOwn (shows at 96%, not at 90%) | [1](backup-does-not-fit-its-own-cluster.md) |
| K43 | fixed for a restart and for outgrown moves; the rest is open | TestALeavingNodeThatIsAwayIsExpectedBack, TestARemovalThatClientsOutgrowIsHeldAgain; ninth-hold-ends-the-first | [1](restart-releases-a-held-removal.md), [2](moves-outlive-their-room.md) |
| K44 | fixed | TestAFinishDoesWithoutStalledDisksUnlessAMajorityNeedsThem | [1](stalled-disk-stops-the-finish.md) |
| K45 | fixed, but for zones before Kubernetes 1.35 | test/containers/rollout.sh | [1](kubernetes-takes-needed-pods.md) |
| K46 | fixed for os.fork; a fork that bypasses it cannot be refused, and goes on after 30 s | test_a_fork_is_refused_while_a_provider_hangs | [1](fork-passes-a-hung-provider.md) |
| K47 | fixed for what can be repeated; impossible for the rest | lost-status, count-lost-twice | [1](admin-command-stays-on-a-dead-socket.md) |
| K48 | fixed | sockets.test.js | [1](ioredis-cluster-ignores-its-queue-timeout.md) |
| K49 | fixed | TestAPipelineWithoutRoomIsRefusedInPart | [1](small-node-closes-a-reading-client.md), [2](long-pipeline-hangs-its-writer.md) |
| K50 | fixed: a higher rate shortens the debt. At an unchanged rate the wait is what the rate means. | TestADebtIsPaidAtTheNewRate | [1](higher-rate-keeps-a-debt.md) |
| K51 | open | errors-as-disks-fill |  |
| K52 | open; mostly a matter of speed | light-clients-while-memory-grows | [1](light-clients-while-memory-grows.md) |
| K53 | impossible (an error cannot overtake replies under way) |  | [1](large-reads-outlast-the-second.md) |
| K54 | open; one fix tried | answers-outlast-the-second-on-full-cores | [1](answers-outlast-the-second-on-full-cores.md) |
| K55 | open; one fix tried | narrow-link-uses-up-the-window | [1](narrow-link-uses-up-the-window.md) |
| K56 | open; impossible to end, though it could be shortened | fast-clocks-shut-out-right-ids | [1](fast-clocks-shut-out-right-ids.md) |
| K57 | fixed | TestEveryLeaseHasALine | [1](some-leases-have-no-line.md) |
| K58 | fixed for waiters that can be timed; the rest is impossible | TestAFarWaiterKeepsItsTurn, TestAFarWaiterIsTimedThoughTheLeaseChanges, waiter-is-timed | [1](far-waiter-is-passed.md) |
| K59 | fixed up to 105% of the limit (beyond, it would be growth) | TestRoomGoesByTheWholeOperation |  |
| K60 | fixed | TestOwnersOfRelease5KnowRepeatsAndRefuseNewCommandsForGood | [1](old-owner-says-tryagain.md) |
| K61 | the cgroup fixed; the flood in part | TestALowerLimitDropsAssembledValuesAtOnce, flood-passes-a-prefix-limit | [1](flood-passes-a-prefix-limit.md), [2](lowered-cgroup-limit-is-passed.md) |
| K62 | open | python-loses-an-alarm | [1](python-loses-an-alarm.md) |
| K63 | fixed | own-login | [1](onconnect-login-gets-unknown.md) |
| K64 | fixed for the node's buffer; impossible for the client's own | TestOldStatesDoNotFillTheNodesSendBuffer, slow-subscriber-falls-behind | [1](slow-subscriber-falls-behind.md) |
| K65 | fixed | TestALargeWriteWaitsForRoomIfItCanBeHeld | [1](small-budget-refuses-light-clients.md) |
| K66 | fixed | test_unconnected.py | [1](async-with-hides-a-callers-id.md) |
| K69 | not reproduced: four runs took 7 to 11 s |  |  |
| K70 | reproduced, and open | reboots-beside-a-narrow-member-never-end | [1](reboots-beside-a-narrow-member-never-end.md) |
| K74 | not reproduced in 12 clean stops on two cores |  |  |
| K77 | --user fixed; for the exports that gave up, the causes found by reading are fixed, and a new run gave 104 of 104 right exports under 15 faults (not tried on f835d525) | TestAnExportOutlastsFailoversAndOtherExports | [1](team-with-a-rate-cannot-export.md) |
| K78 | Go's part is fixed; the others are not tried | TestAWatchComesBackFromEachAddressThatHasNeverAnswered | [1](go-watch-behind-a-balancer-is-blind.md) |
| K79 | fixed | digests-only | [1](package-turns-evalsha-into-noperm.md) |
| K81 | not reproduced: an ended cluster's pipeline returned. One that never connected hangs without the package too |  |  |
| K82 | fixed | TestARefusalSaysWhetherItWasAnotherNodes, TestAnotherNodesRefusalsDoNotCountAsOverload | [1](any-refusal-benches-a-node.md) |
| K84 | fixed: the limit is 3 s again | TestARescueGoesToAnUpgradedNode, TestABareMajorityServesOnTheOperatorsWord | [1](../chaos-features.md#two-loosened-tests) |
| K85 | fixed: the limit is 2 s again. Of 240 other runs, 6 took up to 2.3 s | TestAnOwnerThatLosesPacketsAtRandomLosesItsSlots | [1](lossy-owner-keeps-its-slots.md) |
| K91 | fixed for the finish. Crowded joins have a test with 20 nodes; 50 are K31 | TestAFinishIsRefusedIfSomeSlotsAreDownThoughTheMapCanChange, TestNodesThatJoinAtOnceOnOneCoreSettle | [1](../chaos-features.md#two-loosened-tests) |
| K92 | fixed | TestSmallWritesGoOnBesideACatchUpThatTheMajorityNeeds, TestMembersAtTheirBrimTakeTheEndsOfBoundKeys, TestIdleSlotsAreTakenOverAFewAtATime, TestHandOversGoInSmallBatchesAndEndSoon | [1](../simulator.md#stories-with-other-seeds-and-shards), [2](stories-fail-with-sixteen-shards.md) |
| K93 | the project's own checks can fail: three tests of `cluster` do if `MayLink` allows all, and "an undo that keeps no clock" is a planted mistake. The script that cannot fail its write is a tester's | TestALateChangeThatMayBeHarmlessLeavesADoubtUntilItIsHeeded |  |
| K94 | fixed for tools; tests still skip without root, a kernel's feature or the history |  | [1](missing-tool-skips-in-ci.md) |
| K95 | checked in recorded runs, with no violation |  |  |
| K97 | Python's part checked, in 776 forks; the rest is not tried |  |  |
| K98 | fixed for fault runs, which change the replicas | TestAChangeOfTheReplicasKeepsEveryPromise | [1](../chaos-features.md) |
| K99 | checked in part: upgrades, lines, changes of the replicas, and 24 and 72 nodes |  |  |
| K101 | checked in part: a TLS source, and interrupted imports |  |  |
| K102 | checked: transactions under wrong clocks held, and a full prefix gave a find |  |  |
| K103 | Java and .NET could not be run |  |  |

Nobody has yet taken up these leads, loosened tests and unchecked parts: K67, K68, K71, K72, K73, K75, K76, K80, K83, K86, K87, K88, K89, K90, K96, K104, K105, K106.

## Found since

Each file names the test.

| Find | By a tester of | State |
|---|---|---|
| [nested-guide-hides-an-owner](nested-guide-hides-an-owner.md) | none: the simulator found it | fixed |
| [lent-id-refuses-a-delete](lent-id-refuses-a-delete.md) | none: the simulator found it | fixed |
| [small-writes-at-the-brim-stop-a-slot](small-writes-at-the-brim-stop-a-slot.md) | none: the simulator found it | fixed |
| [own-wrong-clock-forgets-an-absent-vote](own-wrong-clock-forgets-an-absent-vote.md) | none: the simulator found it | fixed |
| [full-prefix-ends-its-followers](full-prefix-ends-its-followers.md) | the release | fixed in part; the rest is open |
| [many-keys-command-runs-twice](many-keys-command-runs-twice.md) | the release | fixed |
| [outage-shortens-the-window-beside-a-fast-client](outage-shortens-the-window-beside-a-fast-client.md) | the release | fixed |
| [overdue-line-blocks-a-free-lease](overdue-key-blocks-others.md) | the release | fixed |
| [prefix-limit-refuses-a-pop](full-node-refuses-a-delete-of-several.md) | the release | fixed |
| [repeat-of-evalsha-gets-noscript](repeat-of-evalsha-gets-noscript.md) | the release | fixed |
| [repeated-delete-loses-a-later-write](many-keys-command-runs-twice.md) | the release | fixed |
| [respelt-option-gets-idreused](respelt-option-gets-idreused.md) | the release | fixed in part; the rest is open |
| [written-key-stays-overdue-after-the-finish](written-key-stays-overdue-after-the-finish.md) | the release | impossible; the manual was wrong |
| [go-acquire-not-applied-takes-the-lease](go-acquire-not-applied-takes-the-lease.md) | the release | fixed |
| [go-watch-behind-a-balancer-is-blind](go-watch-behind-a-balancer-is-blind.md) | the release | fixed |
| [goredis-cluster-watch-gets-moved](goredis-without-redirects-gets-moved.md) | the release | fixed |
| [ioredis-cluster-exec-loses-its-watch](ioredis-cluster-exec-loses-its-watch.md) | the release | fixed; impossible if the connection ends |
| [node-redis-rejects-in-flight-per-call](node-redis-rejects-in-flight-per-call.md) | the release | fixed |
| [package-confirms-a-reused-id](package-confirms-a-reused-id.md) | the release | fixed |
| [package-read-gets-oom](package-read-gets-oom.md) | the release | fixed |
| [package-turns-evalsha-into-noperm](package-turns-evalsha-into-noperm.md) | the release | fixed |
| [php-example-refuses-a-write-that-ran](php-example-fails-at-a-kill.md) | the release | fixed |
| [quota-starts-again-within-its-shift](quota-starts-again-within-its-shift.md) | the release | fixed |
| [broken-link-drops-all-users](broken-link-drops-all-users.md) | the release | fixed |
| [export-of-a-pattern-is-empty](export-of-a-pattern-is-empty.md) | the release | fixed |
| [import-binds-keys-to-anothers-lease](import-binds-keys-to-anothers-lease.md) | the release | fixed |
| [import-takes-an-upgrade-for-finished](overwrite-before-the-finish-repeats-a-version.md) | the release | fixed |
| [old-node-spoils-exports](old-node-spoils-exports.md) | the release | fixed |
| [old-node-stalls-a-removal](old-node-defeats-resume.md) | the release | fixed |
| [repeated-copy-leaves-a-stub](overwrite-at-a-limit-ruins-a-collection.md) | the release | fixed |
| [transaction-before-the-finish-deletes-a-key](limit-leaves-half-a-transaction.md) | the release | fixed |
| [two-snapshots-serve-after-a-growth](two-snapshots-serve-after-a-growth.md) | the release | fixed |
| [upgrade-retry-gets-idreused](upgrade-retry-gets-idreused.md) | the release | fixed |
| [users-file-of-release-5-is-refused](users-file-of-release-5-is-refused.md) | the release | fixed |
| [busy-slot-on-a-full-node-is-never-exported](busy-slot-on-a-full-node-is-never-exported.md) | its fixes | fixed |
| [slow-match-skips-keys](slow-match-skips-keys.md) | its fixes | fixed |
| [export-of-release-6-crawls](export-of-release-6-crawls.md) | its fixes | fixed |
| [export-of-release-6-drops-a-lease](export-of-release-6-drops-a-lease.md) | its fixes | fixed |
| [killed-import-holds-a-teams-room](killed-import-holds-a-teams-room.md) | its fixes | fixed |
| [no-import-in-mid-upgrade](no-import-in-mid-upgrade.md) | its fixes | fixed |
| [export-from-release-6-halves-a-transaction](export-from-release-6-halves-a-transaction.md) | its fixes | fixed |
| [export-from-release-6-fails-at-a-failover](export-from-release-6-fails-at-a-failover.md) | its fixes | fixed |
| [write-runs-after-its-resolve](write-runs-after-its-resolve.md) | its fixes | fixed |
| [joiner-refuses-ids-in-an-upgrade](joiner-refuses-ids-in-an-upgrade.md) | its fixes | fixed |
| [import-beside-a-slow-clock-lowers-tokens](import-beside-a-slow-clock-lowers-tokens.md) | the release | fixed |
| [removal-asks-the-old-node](removal-asks-the-old-node.md) | its fixes | fixed |
| [refusal-parts-ioredis-from-its-watch](refusal-parts-ioredis-from-its-watch.md) | its fixes | fixed |
| [ioredis-lists-nothing-while-it-reconnects](ioredis-lists-nothing-while-it-reconnects.md) | its fixes | impossible |
| [async-redis-py-dies-with-its-primary, async-redis-py-counts-twice, dead-primary-takes-every-slot](sums-repeat-keys-without-cluster-ports.md) | its fixes | that fix was undone |
| [readers-of-a-bound-key-end-its-lease](readers-of-a-bound-key-end-its-lease.md) | its fixes | fixed |
| [expire-after-a-write-is-refused](expire-after-a-write-is-refused.md) | its fixes | that fix was undone |
| [finish-asks-the-stalled-node](finish-asks-the-stalled-node.md) | its fixes | fixed |
| [full-restore-revives-a-ride](full-restore-revives-a-ride.md) | its fixes | fixed |
| [readers-end-a-working-holders-lease](readers-end-a-working-holders-lease.md) | its fixes | fixed |
| [hot-document-stalls-a-js-client](hot-document-stalls-a-js-client.md) | its fixes | open |
| [hurried-js-pipeline-deletes-what-it-has-not-read](hot-document-stalls-a-js-client.md) | its fixes | that fix was undone |
| [restarts-at-the-brim-stall](restarts-at-the-brim-stall.md) | its fixes | fixed |
| [finish-goes-by-one-look](finish-goes-by-one-look.md) | its fixes | fixed |
| [short-lease-of-release-6-lacks-its-keys](short-lease-of-release-6-lacks-its-keys.md) | its fixes | fixed |
| [overwrites-fill-each-others-room](overwrites-fill-each-others-room.md) | its fixes | fixed |
| [go-exec-outlasts-retryfor](go-exec-outlasts-retryfor.md) | its fixes | fixed |
| [goredis-dials-before-its-hook](goredis-dials-before-its-hook.md) | its fixes | fixed |
| [package-read-is-overtaken-at-a-limit](package-read-is-overtaken-at-a-limit.md) | its fixes | fixed |
| [package-read-sees-a-later-write](package-read-sees-a-later-write.md) | its fixes | fixed |
| [read-only-first-key-fails-after-a-restart](read-only-first-key-fails-after-a-restart.md) | its fixes | fixed |
| [recipes-old-and-new-admit-twice](recipes-old-and-new-admit-twice.md) | its fixes | fixed |
| [redeem-with-an-id-fails-for-a-teams-user](redeem-with-an-id-fails-for-a-teams-user.md) | its fixes | fixed |
| [bursts-of-errors-fire-no-alert](bursts-of-errors-fire-no-alert.md) | its fixes | fixed |
| [lower-rate-shuts-a-user-out](lower-rate-shuts-a-user-out.md) | its fixes | fixed |
| [node-behind-for-memory-is-ready](node-behind-for-memory-is-ready.md) | its fixes | fixed |
| [recover-at-an-old-node-ignores-torn](recover-at-an-old-node-ignores-torn.md) | its fixes | fixed |
| [resume-asks-the-old-node](resume-asks-the-old-node.md) | its fixes | fixed |
| [crowded-majority-never-serves-again](crowded-majority-never-serves-again.md) | f835d525 | fixed from the finish on; crowded-majority-before-the-finish is open |
| [empty-removal-gets-oom](empty-removal-gets-oom.md) | f835d525 | fixed |
| [expiries-pass-a-prefix-limit](expiries-pass-a-prefix-limit.md) | its fixes | fixed |
| [extended-quota-starts-again](extended-quota-starts-again.md) | its fixes | fixed |
| [odd-arguments-undo-a-transaction](odd-arguments-undo-a-transaction.md) | its fixes | fixed |
| [quota-denies-a-booking-after-a-deploy](quota-denies-a-booking-after-a-deploy.md) | its fixes | fixed |
| [quota-overwrites-its-neighbour](quota-overwrites-its-neighbour.md) | its fixes | fixed |
| [quota-with-an-id-never-books-on-release-5](quota-with-an-id-never-books-on-release-5.md) | its fixes | fixed |
| [trim-of-long-members-is-refused](trim-of-long-members-is-refused.md) | its fixes | fixed |
| [yesterdays-shift-blocks-a-quota](yesterdays-shift-blocks-a-quota.md) | its fixes | fixed |
| [goredis-lone-dbsize-is-zero](goredis-lone-dbsize-is-zero.md) | its fixes | fixed |
| [ioredis-transactions-fail-at-a-join](ioredis-transactions-fail-at-a-join.md) | its fixes | fixed |
| [nameless-ioredis-loses-its-watch](nameless-ioredis-loses-its-watch.md) | its fixes | fixed |
| [repeated-psubscribe-hides-a-deletion](repeated-psubscribe-hides-a-deletion.md) | its fixes | fixed |
| [scan-of-one-node-is-empty-in-an-upgrade](scan-of-one-node-is-empty-in-an-upgrade.md) | its fixes | fixed |
| [fast-clock-fills-the-memory](outage-shortens-the-window-beside-a-fast-client.md) | its fixes | fixed, by undoing its cause |
| [refill-stops-a-slot-with-one-node-down](refill-stops-a-slot-with-one-node-down.md) | its fixes | fixed |
| [returned-node-gets-no-share-in-a-held-growth](returned-node-gets-no-share-in-a-held-growth.md) | its fixes | fixed |
| [two-collections-wedge-a-returning-disk](two-collections-wedge-a-returning-disk.md) | its fixes | fixed, with [the rest](returning-disk-still-wedges.md) |
| [failing-handler-runs-less-often](failing-handler-runs-less-often.md) | its fixes | fixed |
| [goredis-follower-misses-a-deletion](goredis-follower-misses-a-deletion.md) | the release | fixed |
| [package-refuses-the-longest-command](package-refuses-the-longest-command.md) | the release | fixed |
| [reordered-options-get-idreused](reordered-options-get-idreused.md) | the release | fixed |
| [package-read-takes-too-many-steps](package-read-takes-too-many-steps.md) | the release | fixed |
| [assign-forgets-minutes-without-rename](assign-forgets-minutes-without-rename.md) | its fixes | fixed |
| [redeem-denies-its-id-after-a-deploy](redeem-denies-its-id-after-a-deploy.md) | its fixes | fixed |
| [renames-end-a-full-prefixs-followers](renames-end-a-full-prefixs-followers.md) | the release | fixed |
| [follower-gets-a-bare-clusterdown](follower-gets-a-bare-clusterdown.md) | the release | fixed |
| [refused-watch-aborts-the-next-caller](refused-watch-aborts-the-next-caller.md) | the release | impossible |
| [hot-key-stalls-a-js-client](hot-key-stalls-a-js-client.md) | its fixes | fixed |
| [package-read-sees-a-stopped-write](package-read-sees-a-stopped-write.md) | its fixes | fixed |
| [refused-assign-revives-a-ride](refused-assign-revives-a-ride.md) | its fixes | fixed |
| [assign-undoes-a-restore](assign-undoes-a-restore.md) | its fixes | fixed |
| [near-dead-waiter-holds-the-line](near-dead-waiter-holds-the-line.md) | its fixes | fixed |
| [goredis-follower-takes-anothers-keys](goredis-follower-takes-anothers-keys.md) | the release | fixed |
| [other-counts-start-again](other-counts-start-again.md) | the release | fixed |
| [expired-counts-fill-the-memory](expired-counts-fill-the-memory.md) | its fixes | fixed |
| [second-listener-gets-no-listing](second-listener-gets-no-listing.md) | the release | fixed in the package; impossible for a stock client |
| [large-prefix-is-never-followed](large-prefix-is-never-followed.md) | the release | fixed |
| [package-gives-up-on-a-pipeline-that-progresses](package-gives-up-on-a-pipeline-that-progresses.md) | the release | fixed |
| [js-follower-is-lost-by-a-reconnect-in-an-outage](js-follower-is-lost-by-a-reconnect-in-an-outage.md) | its fixes | fixed |
| [goredis-channel-drops-a-last-state](goredis-channel-drops-a-last-state.md) | the release | fixed |
| [repeated-watched-transaction-gets-idreused](repeated-watched-transaction-gets-idreused.md) | the release | fixed |
| [python-pipeline-ignores-raise-on-error](python-pipeline-ignores-raise-on-error.md) | the release | fixed |
| [package-read-is-overtaken-on-a-full-disk](package-read-is-overtaken-on-a-full-disk.md) | the release | fixed |
| [grant-is-never-acknowledged](grant-is-never-acknowledged.md) | the simulator | fixed |
| [simulator-awaits-a-closed-link](simulator-awaits-a-closed-link.md) | the simulator | fixed |
| [assign-moves-a-shifts-end](assign-moves-a-shifts-end.md) | its fixes | fixed |
| [import-binds-to-a-lease-outside-its-prefix](import-binds-to-a-lease-outside-its-prefix.md) | the release | fixed |
| [overdue-key-stops-an-import](overdue-key-stops-an-import.md) | the release | fixed |
| [shut-out-node-counts-as-up](shut-out-node-counts-as-up.md) | its fixes | fixed |
| [guard-goes-stale-after-a-reinstall](guard-goes-stale-after-a-reinstall.md) | its fixes | fixed |
| [ioredis-stays-with-one-node](ioredis-stays-with-one-node.md) | its fixes | open |
| [prefix-backup-loses-its-bound-keys](prefix-backup-loses-its-bound-keys.md) | its fixes | fixed |
| [import-of-slots-needs-other-slots](import-of-slots-needs-other-slots.md) | its fixes | fixed |
| [early-mark-stops-a-node-from-starting](early-mark-stops-a-node-from-starting.md) | its fixes | fixed |
| [assign-loses-minutes-after-a-step](assign-loses-minutes-after-a-step.md) | its fixes | fixed |
| [stalled-disk-defeats-resume](stalled-disk-defeats-resume.md) | the release | fixed |
| [upgraded-node-never-catches-up](upgraded-node-never-catches-up.md) | its fixes | fixed, but for a disk that release 6 fills |
| [resent-read-falls-behind-a-release](resent-read-falls-behind-a-release.md) | the release | breaks no promise |
| [export-of-a-full-node-repeats-a-key](export-of-a-full-node-repeats-a-key.md) | its fixes | fixed |
| [count-forgets-its-end](count-forgets-its-end.md) | its fixes | fixed |
| [fast-moment-shuts-an-old-count](fast-moment-shuts-an-old-count.md) | its fixes | fixed |
| [emptied-node-is-called-silent](emptied-node-is-called-silent.md) | the release | open |
| [assign-moves-the-end-after-a-step](assign-moves-the-end-after-a-step.md) | its fixes | fixed |
| [leads-from-testers-of-fixes](leads-from-testers-of-fixes.md) | its fixes | leads |

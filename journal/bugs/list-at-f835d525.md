# The bugs of f835d525, and what became of them

Rows N1 to N69 were new at that release, which is release 6. Rows K1 to K106 were what its own records admitted. Rows marked "new" were found since. Testers and developers, all models, made the list.
A bug whose parts ended differently has a line for each.

| State | Lines | Means |
|---|--:|---|
| fixed | 271 | Mended. The test guards the fix. |
| open | 28 | It is one of the README's [known issues](../../docs/known-issues.md), and its script shows it. |
| impossible | 21 | No fix is possible, so the manual states it as a [limit](../../docs/known-issues.md#limits-that-no-fix-can-lift). A test shows the limit, or what holds up to it. |
| not reproduced | 19 | It was tried as the line says, and no fault showed. |
| not tried | 6 | Nobody has taken it up. |
| no bug | 6 | It breaks no promise. |
| not put back | 6 | A loosened test stays so, for the reason given. |

To count them again:

```sh
grep -E '^\| ([NK][0-9]+|new) ' journal/bugs/list-at-f835d525.md | cut -d'|' -f3 | sort | uniq -c
```

A bare `NAME.sh` is in `test/known/bugs`. Other names with dashes are cases of `clients/SPEC.md`, and quoted ones are tests in JavaScript. A bug's file may name smaller remainders, most of them found only by reading.

## New at that release

| Row | State | What happened | Test | What was tried, or why; files |
|---|---|---|---|---|
| N1 | fixed | Two tests failed now and then, beside other load. | `TestEveryWayInReachesTheCoreOnce`, `TestWritesWithShortRepliesNeedNoRoomForValues` | [1](two-flaky-tests-of-node-and-front.md) |
| N2 | fixed | A step that meets one of regrid's own limits fails alone: `MULTI`, `COPY` of a 3 MB set, `DEL`, `EXEC` deletes the only copy. Limits of size and count do the same, and some of them are plain errors in the code. | `TestARefusalUndoesTheWholeTransactionOrScript`, `TestNoScriptHidesAPanic` | [1](limit-leaves-half-a-transaction.md) |
| N3 | fixed | `import --from`, even with `--check`, makes a source with an eviction policy evict its keys, and mostly exits with 0. | `TestACopyMakesItsSourceEvictNothing` | [1](copy-makes-redis-evict-its-keys.md) |
| N4 | fixed | An overwriting import that is refused or interrupted leaves a large collection unusable. | `TestAnImportThatIsCutShortOrDisturbedSpoilsNoCollection`, `TestAbandonedPagesAreDropped`, `TestAPageThatFindsNoRoomChangesNothing` | [1](overwrite-at-a-limit-ruins-a-collection.md) |
| N5 | fixed | `RENAME` or `COPY` of such a stub ruins a sound key. | `TestAStubOfRelease6IsNotCopiedAndIsMended` | [1](rename-of-a-half-restored-collection.md) |
| N6 | fixed | Two imports leave a stub, or a splice of two backups, with status 0. | `TestARestoreInPagesReplacesAllOrNothing` | [1](two-imports-spoil-a-collection.md) |
| N7 | fixed | A key that is renamed while the clocks are stepped ends early, or late. | `TestAKeyThatIsRenamedUnderSteppedClocksKeepsItsEnd` | [1](rename-under-stepped-clocks-ends-a-key.md) |
| N8 | fixed | With no fault, an export holds half a transaction, or lacks renamed keys. | `TestDumpsOfTwoPagesOfASlotNeverShareAReply`, `TestARestoredSlotIsOneMomentOfTheOriginal` | [1](export-holds-half-a-transaction.md), [2](export-loses-a-renamed-key.md) |
| N9 | fixed | An export lacks renewed leases, their bound keys and refreshed keys. | `TestACutShowsTheMomentAtWhichItBegan`, `TestAnExportFromRelease6LacksNothingThatLasted` | [1](export-lacks-a-held-lease.md), [2](export-drops-keys-that-are-kept-alive.md) |
| N10 | fixed | An export holds a lease without its bound keys. | `TestACutShowsTheMomentAtWhichItBegan`, `TestAnExportFromRelease6LacksNothingThatLasted` | [1](export-holds-a-lease-without-its-keys.md) |
| N11 | fixed | An export leaves out a collection that is being restored. | `TestAHalfRestoredCollectionIsNotTakenForAbsent`, `TestAnImportThatIsCutShortOrDisturbedSpoilsNoCollection`, `TestAbandonedPagesAreDropped`, `TestAPageThatFindsNoRoomChangesNothing` | [1](export-lacks-a-collection-being-overwritten.md) |
| N12 | fixed | The recipes put keys outside their team's prefix. Its backup lacks them, so a restore admits every rider again. | `TestRecipesStayWithinTheirTeamsPrefix`, `TestRecipesHeedWhatEarlierOnesHaveStored` | [1](team-backup-lacks-the-recipes-keys.md) |
| N13 | fixed | `import --from` copies a part and exits with 0, if the source's `CLUSTER` is renamed, or its primary returns as a replica. | `TestACopyFailsIfItsSourceChanges`, `TestACopyRefusesASourceThatItCannotTell` | [1](copy-misses-a-failover-of-its-source.md), [2](copy-takes-one-shard-for-all.md) |
| N14 | fixed | `recover` serves half-done transactions from a member that was catching up, and leaves keys in slots that "start empty". | `TestARecoveryServesNoTornCopyUnasked`, `TestASlotThatIsFoundedAnewIsEmpty` | [1](recover-shows-half-a-transaction.md), [2](recover-leaves-keys-in-an-empty-slot.md) |
| N15 | fixed | A Go `Commit` that starts with a query without keys, or a read-only script, runs twice. Such a script also overtakes a write, as do other commands whose key is not their first word. | `TestAGoErrorNamesTheKeyThatHasTheReceipt`, `TestAGoBatchKeepsTheOrderOfSpelledCommands` | [1](go-commit-resolves-at-the-wrong-key.md), [2](go-batch-runs-a-read-only-script-too-early.md) |
| N16 | fixed | With no fault, subscribers hear of a deletion only a minute later. | `TestAKeyMayComeAndGoWhileItsWatchIsOnItsWay`, `TestAFollowerIsCurrentOrIsToldThatItIsNot` | [1](subscriber-misses-a-deletion.md) |
| N17 | fixed | `COPY` shortens an expiry, so the promo recipe admits riders again at its end. Each `RENAME` lengthens one. | `TestACopyEndsAtTheSameMomentAsItsSource`, `TestRenamesDoNotKeepAKeyAlive` | [1](rename-under-stepped-clocks-ends-a-key.md) |
| N18 | fixed | `EXEC` runs under a stamp from before a restore. | `TestAStampFromALostHistoryGuardsNothing` | [1](stamp-passes-after-a-restore.md) |
| N19 | fixed | `REG.RESOLVE` denies a write that a prefix's import holds. | `TestTheImportOfOneTeamLeavesAnothersIDsAlone` | [1](resolve-denies-an-imported-write.md) |
| N20 | fixed | A restore of an ended lease brings its bound keys back. | `TestARestoredLeaseHasANewToken` | [1](restore-revives-a-bound-key.md) |
| N21 | fixed | Versions repeat after an import, a `recover` and another import; or after an overwrite before the finish. | `TestVersionsPassTheFloorOfASecondImport`, `TestNothingIsImportedDuringAnUpgrade` | The second test was not run without the fix. [1](second-import-lets-versions-repeat.md), [2](overwrite-before-the-finish-repeats-a-version.md) |
| N22 | fixed | `import --from` makes expiring fields permanent, and misses another primary's other databases in silence. | `TestACopyNamesAHashWhoseFieldExpiresAsItIsRead`, `TestACopyOfNothingFailsAndNamesEveryPrimarysDatabases` | [1](copy-keeps-expiring-fields-for-ever.md) |
| N23 | fixed | Leases end late after a volume has run on another machine and returned. | `TestAVolumeThatReturnsToItsMachineMakesNoLockLate`, `TestEachStayOnAClockHasABootOfItsOwn` | [1](volume-that-returns-makes-leases-late.md) |
| N24 | fixed | A JavaScript follower of a key and a prefix misses writes, with no error. | `prefix-out-of-reach` | [1](js-follower-with-a-key-is-never-told.md) |
| N25 | fixed | A package's `PING` ends a listing that never began. | `listing-before-pong` | [1](ping-ends-a-listing-that-never-began.md) |
| N26 | fixed | In the packages' pipelines, not only go-redis's, `SCAN` or `REG.RESOLVE` overtakes a write. | `keyless-in-place`, `unknown-keys` | [1](scan-overtakes-a-write.md) |
| N27 | fixed | After an upgrade, a package lets a release overtake the write that it guards. | `new-release` | [1](old-catalog-lets-a-release-overtake.md) |
| N28 | fixed | The previous release's packages follow a prefix, and get nothing. | `TestClientsOfRelease5CannotFollowAPrefix` | [1](released-package-follows-a-prefix-in-silence.md) |
| N29 | fixed | In one pipeline, a read of a bound key passes its lease's release. | `TestABoundKeyAndItsLeaseKeepTheirOrderBehindSlowScripts` | [1](pipeline-passes-a-leases-end.md) |
| N30 | fixed | Small unstated differences from Valkey. | `TestOddArgumentsMeanWhatTheyDoInValkey` | A score of 5,120 bytes or more with an exponent is still refused, as the manual says. [1](small-differences-from-valkey.md) |
| N31 | fixed | Any reader can crash every node, also by accident: a follower of a prefix hangs up while a value of 16 KiB is sent. | `TestAnyWriteMayFailOrFallShort`, `TestAFollowerMayBeEvictedInTheMiddleOfAMessage` | [1](follower-that-hangs-up-crashes-the-node.md) |
| N32 | fixed | A team raises other teams' versions for good, and their backups are refused. | `TestATeamCannotRaiseOthersVersions`, `TestAScriptCannotRaiseOtherKeysVersions` | [1](team-raises-other-teams-versions.md) |
| N33 | fixed | A scan's cursor confirms guesses of hidden keys' names. | `TestOwnersGetNoPatternThatHiddenKeysCouldMatch` | [1](scan-cursor-confirms-hidden-names.md) |
| N34 | fixed | Fields that are chosen to collide stop all backups, and scans. | `TestMembersOfOneHashAreDumpedInPagesThatFit`, `TestAScanListsEachMemberOfOneHashOnce` | [1](fields-of-one-hash-stop-backups.md), [2](scan-cannot-pass-members-of-one-hash.md) |
| N34 | open | The rest: fields that collide in both hashes, for a client with cursors of 64 bits. | `twice-colliding-fields-stop-a-scan.sh` | A cursor with the whole hash mended it for clients that keep cursors as text. Four other ways were rejected. A secret hash would do, but is a new stored order. [1](scan-cannot-pass-members-of-one-hash.md) |
| N35 | fixed | One team passes its rate a thousandfold, or shuts out everyone's scans and admin commands. | `TestARateCountsStepsAndSurveys`, `TestOneUserCannotTakeAllTurns`, `TestAScanThatMatchesSlowlyEndsWithinAPage` | [1](rate-misses-transactions-and-scans.md), [2](status-of-one-team-shuts-out-scans.md), [3](one-scan-runs-for-half-a-minute.md) |
| N36 | fixed | Receipts and bindings pass a prefix's limit, and views a node's. | `TestCutsShareOneBoundAndTheLargestUserGivesWay`, `TestOneUsersViewsDoNotHoldUpAnothersBackup`, `TestRoomGoesByTheWholeOperation` | [1](views-pass-the-memory-limit.md), [2](full-node-refuses-a-delete-of-several.md) |
| N37 | fixed | A team that uses another's lane name makes its write run twice, or reads its reply. | `TestTeamsKeepTheirIDsApartAndARetryMayChangeItsUser`, `TestUsersThatShareLaneNames`, `TestACommandWithTheSameHashGetsNoReplyAboutHiddenKeys` | From the finish on. [1](anothers-lane-makes-a-write-run-twice.md), [2](resolve-shows-another-teams-reply.md) |
| N38 | fixed | A client with no password fails every liveness probe. | `TestAProbeInItsHandshakeOutlastsAStrangersNewcomers` | By reading, a stranger with the prober's own address, or with 64 addresses, still can. [1](stranger-fails-the-probes.md) |
| N39 | fixed | `configure` crashes a node that has no cluster yet. | `TestEveryCallOfTheOperatorsSurvivesANodeWithoutACluster` | [1](configure-crashes-an-empty-node.md) |
| N40 | fixed | A slow follower leaks buffers, until the node closes every subscriber and transaction. | `TestAnyWriteMayFailOrFallShort` | [1](slow-follower-makes-a-node-close-its-clients.md) |
| N41 | fixed | Subscribing again as an outage ends wedges that prefix at that node. | `TestAFollowerIsCurrentOrIsToldThatItIsNot` | [1](resubscribing-wedges-a-prefix.md) |
| N42 | fixed | A returning node never fits a large collection, and then all growth is refused. A trim at full memory locks a sorted set. | `TestAMemberWithNoRoomForADraftIsRefilled`, `TestAMemberReturnsToACollectionThatItCannotHoldTwice`, `TestATrimOfALargeSortedSetRemovesFewOrKeepsFew`, `TestNoCommandGoesThroughAllOfTheLongestList`, `TestAStepThatCannotFitItsBudgetIsRefusedBeforeItBegins` | From the finish on. The trim is refused before it begins. [1](returning-node-never-fits-a-collection.md), [2](large-trim-deposes-every-owner.md) |
| N43 | fixed | On full disks, deleting a present and an absent key stops their slot. | `TestAnOwnerProposesNothingThatMembersAtTheirBrimRefuse`, `TestMembersAtTheirBrimTakeTheEndsOfBoundKeys` | [1](delete-of-an-absent-key-stops-a-full-slot.md) |
| N44 | fixed | A large trim deposes one owner after another. In a script it holds others up. | `TestATrimOfALargeSortedSetRemovesFewOrKeepsFew`, `TestNoCommandGoesThroughAllOfTheLongestList`, `TestAStepThatCannotFitItsBudgetIsRefusedBeforeItBegins` | [1](large-trim-deposes-every-owner.md) |
| N45 | fixed | Many new subscribers stall a node, or fail others' scripts. | `TestALargeSubscribeTakesSeveralVisits`, `TestSubscriptionsCountAsHeldBeforeTheyAreConfirmed`, `TestListingsTogetherGetEveryOtherTurn` | [1](many-subscribers-at-once-stall-a-node.md), [2](new-followers-fail-others-scripts.md) |
| N45 | fixed | The rest: a few scripts fail beside large listings over long links. | `TestShortTransactionsPassAJamUntilOneTurnsOutLarge` | [1](new-followers-still-fail-scripts.md) |
| N46 | fixed | A node that returns to an emptied hash tag stalls all its slots. | `TestAMemberRemovesWhatTheOwnerHasForgottenAPageAtATime`, `TestAnEmptiedSlotServesWhileItsMajorityNeedsAMemberWithTheOldKeys` | [1](emptied-tag-stalls-a-returning-node.md) |
| N47 | fixed | After a power cut during a refill, slots wait though all nodes are back. | `TestAReplacedDiskIsNotAwaitedAfterAPowerCut` | [1](power-cut-during-a-refill-waits.md) |
| N48 | fixed | A node that returns on the previous release defeats `resume`, and stops repairs. | `TestANodeThatWasLeftBehindDoesNotDefeatResume` | [1](old-node-defeats-resume.md) |
| N49 | fixed | A backup of 400 MB takes 3.5 GiB, which is beyond the chart's limit. | `TestABackupsMemoryDependsOnNeitherZerosNorTinyMembers` | [1](backup-outgrows-the-charts-memory.md) |
| N50 | fixed | The rollout takes a pod that the majority needs, beside a full disk. | `TestANodeWhoseDiskAloneIsFullIsNotReady` | [1](rollout-takes-the-pod-beside-a-full-disk.md) |
| N51 | fixed | A node whose binary was deleted exits where it should start anew. | `TestANodeStartsAnewWithoutItsBinary` | [1](node-without-its-binary-cannot-start-anew.md) |
| N52 | fixed | Full memory refuses deletes and pops that would free it. | `TestRoomGoesByTheWholeOperation` | [1](full-node-refuses-a-delete-of-several.md) |
| N53 | fixed | A growth of the replicas that is held back keeps a dead node from being repaired. | `TestAGrowthThatIsHeldBackLeavesTheRoomToARepair` | [1](held-growth-spoils-a-repair.md) |
| N54 | fixed | A deleted data file is not put back. | `TestADeletedDirectoryIsPutBack`, `TestADeletedFileIsPutBackOnAFullDisk` | On a full disk it needs a file system that punches holes. [1](deleted-data-file-is-not-put-back.md) |
| N55 | fixed | One overdue key fails `MSET`, `FLUSHALL` and a whole prefix's followers. | `TestAnOverdueKeyCanBeReplacedAmongOthers`, `TestAFlushDeletesAnOverdueKey` | [1](overdue-key-blocks-others.md) |
| N55 | open | The rest: the followers. | `overdue-key-ends-its-prefixs-followers.sh` | No right answer fits in today's messages. A third kind would be a new feature, and was not built. [1](overdue-key-ends-its-prefixs-followers.md) |
| N56 | fixed | `RENAME` and `COPY` are refused after a power cut. | `TestARenamedKeyKeepsBothEndsOfADisputedExpiry` | [1](rename-under-stepped-clocks-ends-a-key.md) |
| N57 | fixed | A user with a rate cannot export, a fifth export fails another, and a sorted set that fits is not copied. | `TestACopyTakesASortedSetWhoseLowestMembersAreLong`, `TestAnExportGoesAtItsUsersRate`, `TestAFifthCutWaitsAndHoldsUpNoOtherUser` | [1](copy-leaves-out-a-sorted-set-that-fits.md), [2](team-with-a-rate-cannot-export.md), [3](fifth-export-fails-another.md) |
| N58 | fixed | No alert fires if scheduled backups never start. | `test/alerts.yml` | [1](no-alert-when-backups-never-start.md) |
| N59 | fixed | A large write of small words never arrives through a package on a narrow link. | `slow-upload-of-words` | [1](large-write-of-small-words-never-arrives.md) |
| N60 | fixed | A transaction whose first key is read-only gets `NOPERM` through our clients. | `read-only-first-key`, `read-only-first-step`, `TestAGoClientNeedsNoRightToWriteWhatItReads` | [1](read-only-first-key-fails-a-transaction.md) |
| N61 | fixed | One refused pattern ends all of a package's subscriptions. | `refused-pattern`, `no-room-for-pattern`, `withdrawn-pattern` | [1](goredis-refused-pattern-ends-all-subscriptions.md) |
| N62 | fixed | The PHP example fails at a kill. | `php/once_test.php` | [1](php-example-fails-at-a-kill.md) |
| N63 | fixed | Upgrading a package leaves the old code, as its version never rose. | `TestAChangedPackageHasANewVersion` | [1](package-upgrade-leaves-the-old-code.md) |
| N64 | fixed | The rights that the changelog asks for stop a node from going back. | | Only two instructions changed places, so it has no test. [1](changelogs-rights-stop-a-node-going-back.md) |
| N65 | fixed | The roster recipe cannot list 30,000 drivers. | `TestRecipesListARosterThatFitsInNoReply` | [1](roster-cannot-list-a-citys-drivers.md) |
| N66 | fixed | A dead cluster gets only warnings. No alert fires for split clocks, or for failing requests at the default scrape interval. | `test/alerts.yml`, `TestEveryNodeShowsThatTheClocksAreSplit` | [1](dead-cluster-raises-no-critical-alert.md), [2](split-clocks-fire-no-alert.md), [3](failing-requests-alert-cannot-fire.md) |
| N67 | fixed | A job that an interrupted install left behind founds a cluster unasked. | `test/containers/leftover.sh` | [1](leftover-job-founds-unasked.md) |
| N68 | fixed | An import upsets the order of a waiting line. | `TestOrderOutlastsAJumpOfTheNumbers`, `TestAnImportLeavesAWaitingLineAlone` | [1](import-upsets-a-waiting-line.md) |
| N69 | fixed | A stock go-redis with the manual's options gets `MOVED` as an error after a join. | `TestClusterPortServesAnyKey` | [1](goredis-without-redirects-gets-moved.md) |

## Admitted at that release

| Row | State | What happened | Test | What was tried, or why; files |
|---|---|---|---|---|
| K1 | impossible | A VM reverted with its memory loses acknowledged writes if the node is not told: source `none`, `qemu-id` or `kernel-log` with an unchanged id, or `kernel-log` before its line is logged (80 ms seen). | | To all nodes, such a revert looks like a pause. [1](reverted-with-memory.md) |
| K2 | impossible | Hidden old disks lose writes: over two of five by default, two after a resume with four members, one after a resume with a bare majority. A volume reverted to the moment of `init` founds again, and counts as one. | `TestTheStrictRuleSurvivesTwoHiddenOldDisks` | The disks are the same as after a power cut that lost nothing. [1](more-old-disks-than-promised.md) |
| K3 | impossible | Emptying the only disks that hold a write, or declaring them `--lost`, loses it. | `TestEmptyingANeededDiskIsNeverAdvisedAndNeverSilent` | No copy is left. [1](operator-empties-a-needed-disk.md) |
| K4 | fixed | A `resume` from copied disks can leave a slot with two members, unnoted in the map. Snapshots of both from that moment would serve after a growth of the replicas that asked for no consent. | `TestAGrowthNeedsAWordIfASlotHasHadTwoMembers`, `TestGrowthAsksForTheOperatorsWordIfASlotMayHaveHadTwoMembers` | [1](two-snapshots-serve-after-a-growth.md) |
| K5 | impossible | Keys expire early after all members reboot, if the clocks are fast at boot or made a forward step that no member stored. | | Every disk and clock reads as after a longer outage. To refuse such keys is to refuse all that expire in any power cut. [1](cut-after-a-step-ends-keys.md) |
| K6 | fixed | Keys expire early if the clocks step forward and a reboot of all undoes more than half of the step. | `TestAStepThatARebootMostlyUndoesEndsNoKey` | Such a key is refused. [1](reboot-undoes-most-of-a-step.md) |
| K7 | fixed | Before `upgrade finish`, a forward clock step and a reboot of all members, in either order, end keys early. | `TestAStepAndAPowerCutEndNoKeyOfFormat5` | Such a key is refused. An owner that still runs release 5 or 6 keeps its rule. [1](step-and-reboot-before-the-finish-end-keys.md) |
| K8 | fixed | A key whose `EXAT` was worked out from slow clocks is gone in a backup, though the cluster still serves it. | `TestABackupKeepsAKeyWhoseDeadlineCameFromSlowClocks` | A deadline that is still to come is restored as it was given. [1](backup-moves-an-old-deadline.md) |
| K9 | fixed | After a `FLUSHALL`, the last full scheduled backup stays only for `--keep-days`, and no alert fires. | `TestTheLastFullBackupOutlastsThoseOfAnEmptiedCluster`, `test/alerts.yml` | [1](flush-pushes-out-the-last-full-backup.md) |
| K10 | fixed | An import revives a lease with its exported token, though a higher one was given out since. `IFLEASE` then accepts the old token. | `TestARestoredLeaseHasANewToken` | [1](import-revives-a-superseded-token.md) |
| K11 | fixed | A stock ioredis cluster's `SCAN` or `DBSIZE` is empty with no error: just after the counting node dies, if only its connection broke, or if it is left with nodes that it never dialled. New since ed15fc2, which gave repeats. | `TestClusterPortListsEveryKey`, `TestClusterPortRefusesEveryStockCount` | [1](cluster-clients-miscount-keys.md) |
| K12 | fixed | After a node fails, redis-py's bare cluster `dbsize()` gives 0 if another redis-py counted within 2 s. Any client that asks one cluster port alone can get nothing. | `TestClusterPortListsEveryKey`, `TestClusterPortRefusesEveryStockCount` | [1](cluster-clients-miscount-keys.md) |
| K13 | fixed | Cluster clients get each key once per node: with a hash-tag `SCAN` pattern, with cluster ports off (as after an upgrade), or if they were open when the ports were turned on. | `TestOnlyOneOfTheNodesWithoutAClusterPortCounts` | Scans repeat keys, which `SCAN` allows. A sum is right or refused. [1](sums-repeat-keys-without-cluster-ports.md) |
| K13 | impossible | The rest: a client that read the slots before the ports were turned on. | | Such a client asks client ports, with the bytes of a plain client. [1](sums-repeat-keys-without-cluster-ports.md) |
| K14 | fixed | A stock client's resend of a write or pipeline without ids applies it twice. Picking single fields from the JavaScript package's options makes such a client in silence. | `sockets.test.js` | For picked options, where the package can see them. [1](picked-options-lose-the-package.md) |
| K14 | impossible | The rest: a stock client's resend. | | The nodes get the same bytes as from two clients that each write once. [1](stock-client-resends-a-pipeline.md) |
| K15 | fixed | A go-redis client made from `ExactlyOnce` alone, not `New`, gives pool, context, `OnConnect` and credentials errors with no `UNKNOWN`, though the caller's id may have run. | `TestCopiedOptionsKeepTheirTLSOrDoNotConnect`, `TestADialerCannotDropTLS` | [1](goredis-options-hide-a-callers-id.md) |
| K16 | impossible | A lease is held past its end, by the outage's length, after all members that hold it reboot. With slow clocks an expiry is late too. | `TestOneWrongClockEndsNoLockEarly` | No monotonic clock counted the outage, and to trust a wall clock could give a lease two holders. For expiries it is K5, mirrored. [1](lease-late-without-all-rebooting.md) |
| K17 | impossible | Until it is converted from format 5, a lease ends late if the one member that did not reboot had missed a write. Conversion waits while a member is full. | | Format 5 does not store whether that write was a renewal. Later formats do. [1](rival-before-the-cut-makes-a-lease-late.md) |
| K18 | impossible | If a key got its `EXAT` before the finish and the clocks step, a backup moves its deadline by the step, also after the conversion. | `TestFormat5StoresALengthAndADeadlineAlike` | Format 5 stores a length and a deadline alike. [1](backup-moves-an-old-deadline.md) |
| K19 | impossible | With one of three nodes down, one wrong clock and a restart, an export stores the later deadline. | `TestOfTwoClocksThatDisagreeNeitherEndsALockEarly` | Nobody can tell which of two clocks is right, and the sooner deadline could lose the key. [1](wrong-clocks-that-are-left.md) |
| K20 | fixed | `import --from` with a prefix that matches nothing, or an empty database, prints `copied 0` and exits with 0. An import from a file refuses such a prefix. | `TestACopyOfNothingFailsAndNamesEveryPrimarysDatabases` | [1](copy-of-an-empty-database-succeeds.md) |
| K21 | fixed | Stock cluster clients' concurrent calls can change places after a `MOVED`, and a few can fail. | `TestClusterPortServesAnyKey` | [1](calls-change-places-at-a-moved.md) |
| K22 | fixed | `CLUSTER INFO`'s state and slot counts say only that the cluster is founded, even in an outage. Spring Boot's health check reads them. | `TestClusterInfoCountsTheSlotsThatCannotBeRead` | [1](cluster-info-is-ok-in-an-outage.md) |
| K23 | no bug | Lua's `math` differs from glibc by up to 3 units of the last bit. | | There is no one value to match, and the manual excepts it. [1](lua-differs-in-last-digits.md) |
| K24 | fixed | go-redis package: a `TLSConfig` set on a copy of the options that `ExactlyOnce` returned is ignored, so the password goes out in the clear. Only the uncopied case was mended. | `TestCopiedOptionsKeepTheirTLSOrDoNotConnect`, `TestADialerCannotDropTLS` | [1](goredis-copy-sends-the-password-in-the-clear.md) |
| K25 | no bug | Floors, first versions and scan cursors tell a user the highest deleted version in a slot, and up to 32 bits of others' key hashes. | | The page on security states it. [1](floors-and-cursors-tell-of-other-keys.md) |
| K26 | fixed | One user can use up a node's connections, watches and script cache. `WATCH` and `REG.WAIT` escape its rate, and slow scripts and large replies count as small ones. | `TestOneUserCannotTakeAllConnections`, `TestOneUserCannotFollowAllPrefixes` | An owner's room for watches is still shared as it comes, and a rate counts no bytes. The manual says so. [1](one-user-takes-what-is-shared.md), [2](one-user-still-takes-all-connections.md) |
| K27 | no bug | Wrong passwords are not slowed down, data on disk is not encrypted, and all nodes share one key. `/metrics` names all users and prefixes. | | The page on security states it. |
| K28 | no bug | A connection that loses a right, and has written without ids, stays open with its remaining rights until its pipeline ends. | | The page on security states it. |
| K29 | open | A node stops when its ZFS, or Btrfs with a snapshot, is full. | `full-snapshotted-disk-stops-the-nodes.sh` | A file of ballast, and staying up after the failed write, were weighed and not built. [1](full-btrfs-stops-the-nodes.md) |
| K30 | open | A damaged file that was set aside keeps the disk full until it is deleted by hand. | `damaged-file-keeps-the-room.sh` | Its blank extents are given back. No safe way was found for the rest, which may be the last copy of something. [1](damaged-file-keeps-the-room.md) |
| K31 | open | Dozens of joins at once, with 50 nodes on under one core, take over a minute to settle. Writes wait up to 3 s. | `crowded-joins-never-settle.sh` | Five attempts before that release brought it to about a minute. None was made since. [1](crowded-joins-never-settle.md) |
| K32 | fixed | Seeds 42068390, 42094500, 42124250 and 42190015 fail with refusals. | `TestNewFollowersOfManySlotsFailNoTransaction` | All four had the cause of N45. [1](healed-seeds-are-refused.md) |
| K33 | fixed | A node with only some links harmed (30% loss, or 400 ms) keeps its slots, and requests fail: 4 seeds of 280. One lossy link is not gone round. | `TestLinksThatLosePacketsAreGoneRound` | [1](lossy-link-fails-requests.md) |
| K34 | impossible | Keys are overdue after a power cut with a member away or stepped clocks: `TRYAGAIN`, and subscribers are dropped. Unconverted keys are so for the outage's length, even with right clocks. | `TestAnOverdueKeyIsNeitherServedNorEnded` | The key has ended in one of two histories that look the same, so it can only be refused. [1](wrong-clocks-that-are-left.md) |
| K35 | fixed | If the majority needs a member that is behind, scans, several-key transactions and bound keys wait for its whole catch-up. A rebooted member cannot vouch, so without room its slots stay down. | `TestTransactionsAndBoundKeysGoOnWhileTheMajorityNeedsALaggard` | For transactions and bound keys. [1](transaction-waits-for-a-whole-catch-up.md) |
| K35 | open | The rest: scans, and members that have restarted or rebooted. | `scan-waits-for-a-whole-catch-up.sh` | To vouch for each key of a page would be the catch-up itself, and was not tried. [1](transaction-waits-for-a-whole-catch-up.md) |
| K36 | impossible | A member beyond its disk's brim cannot stand in for a dead one, so those slots are down. | `TestASlotThatHasOutgrownADiskIsServedSoonAfterAReboot` | A write needs a majority of copies, and that disk has no room for one. [1](full-member-cannot-stand-in.md) |
| K37 | open | Small keys wait behind a large value on a narrow link if they share its slot. Tunnels, most forwards beyond 64 nodes, and links before the finish have no lane. | `large-value-holds-up-its-slot.sh` | Two ways were weighed. The one that would work changes consensus, and was not built. [1](large-value-holds-up-its-slot.md) |
| K38 | impossible | A sound disk loses its vote until refilled: after a stall and a failed write; on a reboot just after a fast-clocked copy's note; or from the 17th start on a full XFS, with a `chown` or stall and a reboot. | | The first leaves the same bytes and times as a restored backup. In the second, no node can store a note that comes just before the power fails. [1](false-sign-after-two-stalls.md), [2](original-reboots-below-a-note.md) |
| K38 | open | The rest: the full XFS. | `full-xfs-costs-a-vote.sh` | Spare files cover 16 starts. Nothing was tried since that release. [1](full-xfs-clean-stop-leaves-no-proof.md) |
| K39 | fixed | Saturated cores, or a key that fills an uplink, bench sound nodes, for 80 s after three times. `status --wait` then fails. | `TestNoOwnerIsBenchedForValuesThatWouldFillAnyUplink` | For uplinks. [1](full-uplink-benches-a-sound-node.md) |
| K39 | not tried | The rest: saturated cores. | | |
| K40 | fixed | A herd of 3,000 readers of one 64 KB value is refused in part, in 4 runs of 15. | `TestAHerdThatTricklesInIsServed` | [1](herd-on-a-large-value-is-refused.md) |
| K41 | open | Under a flood of under 0.4 s of work, senders that give up after 100 ms get 3 to 5% answered in time. | `hasty-senders-get-nothing-in-time.sh` | To refuse after 80 ms helped them, but gave patient clients errors, and was not kept. [1](hasty-senders-get-nothing-in-time.md) |
| K42 | fixed | A backup of registers without ids that fill about 90% of memory does not fit an equal cluster with `--require-ids`. | `TestABackupFitsIntoAClusterLikeItsOwn` | It showed at 96%, and not at 90%. [1](backup-does-not-fit-its-own-cluster.md) |
| K43 | fixed | Moves can still fill nodes: a one-second restart of a leaving node releases its held slots, a release is never taken back, and the oldest hold ends after eight changes. | `TestALeavingNodeThatIsAwayIsExpectedBack`, `TestARemovalThatClientsOutgrowIsHeldAgain` | For a restart, and for joins and removals that clients outgrow. [1](restart-releases-a-held-removal.md), [2](moves-outlive-their-room.md) |
| K43 | fixed | The rest: the ninth hold, and a few kinds of move. | `TestAnyNumberOfChangesCanBeHeldBack` | Those moves stop short of filling memory, but not a disk. [1](moves-outlive-their-room.md), [2](ninth-hold-ends-the-first.md) |
| K44 | fixed | A running node that cannot store the first step stops `upgrade finish`. Before the finish, `--cancel` at an old node gets "unknown request". | `TestAFinishDoesWithoutStalledDisksUnlessAMajorityNeedsThem` | [1](stalled-disk-stops-the-finish.md) |
| K45 | fixed | `kubectl delete pod` can take a pod that the majority needs, and `helm rollback` past a change of `nodes` is not refused. Before Kubernetes 1.35, over five nodes can put a majority in one zone. | `test/containers/rollout.sh` | Zones still need Kubernetes 1.35, as the manual says. [1](kubernetes-takes-needed-pods.md) |
| K46 | fixed | A Python child can inherit a held lock and hang, if a credentials provider hangs for over 5 s during the fork. | `test_a_fork_is_refused_while_a_provider_hangs` | A fork that bypasses `os.fork` cannot be refused, and goes on after 30 s. [1](fork-passes-a-hung-provider.md) |
| K47 | fixed | Behind a balancer, `FLUSHALL`, `REGRID` commands and a repeated `DBSIZE` stay a minute on a dead socket. | `lost-status`, `count-lost-twice` | For what can be repeated. [1](admin-command-stays-on-a-dead-socket.md) |
| K47 | impossible | The rest: `FLUSHALL`, and commands that change the cluster. | | A dead socket looks like a node at work, and these have no id under which a second could run. [1](admin-command-stays-on-a-dead-socket.md) |
| K48 | fixed | An ioredis `Cluster` that has never connected keeps commands waiting despite `commandTimeoutIncludesOfflineQueue`. | `sockets.test.js` | [1](ioredis-cluster-ignores-its-queue-timeout.md) |
| K49 | fixed | A client that writes past 4,096 unanswered commands or 32 MiB of replies before it reads hangs. A full 128 MiB node closed one that was reading large replies. | `TestAPipelineWithoutRoomIsRefusedInPart` | For the hang. [1](long-pipeline-hangs-its-writer.md) |
| K49 | not reproduced | The rest: the reader that was closed. | | In 32 runs no connection was closed. [A like case](mixed-pipelines-get-readers-closed.md) was found later. [1](small-node-closes-a-reading-client.md) |
| K50 | fixed | One command of 16,384 keys at `rate=100` shuts its user out of that node for 164 s. A higher rate does not shorten that. | `TestADebtIsPaidAtTheNewRate` | A higher rate shortens the debt. At an unchanged rate, the wait is what the rate means. [1](higher-rate-keeps-a-debt.md) |
| K51 | open | On starved cores, a write gets `UNKNOWN` as the disks fill. | `errors-as-disks-fill.sh` | Fourteen more runs did not show it, so it is untraced, and no fix was tried. [1](errors-as-disks-fill.md) |
| K52 | open | Light clients wait up to a second while many others make large values. | `light-clients-while-memory-grows.sh` | A smaller window for costly operations, and a higher price for their bytes, gained too little. [1](light-clients-while-memory-grows.md) |
| K53 | impossible | A pipeline of large reads outlasts the 1 s answer. | `large-reads-outlast-the-second.sh` | Replies come in order, so no error can overtake those under way. [1](large-reads-outlast-the-second.md) |
| K54 | open | The 1 s answer was not shown on full cores: 72 of 8.7 million took up to 1.43 s, and 21 in an overloaded run up to 4.4 s. | `answers-outlast-the-second-on-full-cores.sh` | An earlier deadline on starved nodes gained nothing. [1](answers-outlast-the-second-on-full-cores.md) |
| K55 | open | Under overload or behind a narrow link, an id gets only errors and then `IDEXPIRED` (31 of 200), so its outcome is never learnt. | `narrow-link-uses-up-the-window.sh` | To stop the window while a link is jammed worked, but would let receipts fill the memory. [1](narrow-link-uses-up-the-window.md) |
| K56 | open | After most nodes' clocks were fast, or a client's was beside disputed clocks and full nodes, registers refuse right ids until true time catches up. | `fast-clocks-shut-out-right-ids.sh` | Some right ids must be refused, but not these. A gap under each horizon was built, and cost every register 12 bytes, so it was taken out. [1](fast-clocks-shut-out-right-ids.md) |
| K57 | fixed | Lease waiters have no order if the key has braces but no hash tag, or over 1,010 bytes, or for a prefix user at a node of format 5. | `TestEveryLeaseHasALine` | [1](some-leases-have-no-line.md) |
| K58 | fixed | Waiters are passed: a release after a hold of over a second wakes all (one passed twenty), and far or busy ones lose turns. | `TestAFarWaiterKeepsItsTurn`, `TestAFarWaiterIsTimedThoughTheLeaseChanges`, `waiter-is-timed` | For waiters that the owner could time. [1](far-waiter-is-passed.md) |
| K58 | open | The rest: a far waiter whose lease changes before it is timed. | `untimed-far-waiter-is-passed.sh` | With today's requests it looks like a dead one. A word by which a client says that it did not wait was not built. [1](far-waiter-is-passed.md) |
| K59 | fixed | At the memory limit, deleting an absent key under an id gets `OOM`. With several keys a package says `UNKNOWN`. | `TestRoomGoesByTheWholeOperation` | Up to 105% of the limit. Beyond that its receipt would be growth. [1](full-node-refuses-a-delete-of-several.md) |
| K60 | fixed | Before the finish, several keys at a new node with an old owner get `TRYAGAIN`, which clients repeat, and not the final error. | `TestOwnersOfRelease5KnowRepeatsAndRefuseNewCommandsForGood` | [1](old-owner-says-tryagain.md) |
| K61 | fixed | A node stays over its budget after its cgroup's limit falls. A prefix that is mostly receipts uses a fifth more than is counted, and a flood passes its limit by up to 13 MiB. | `TestALowerLimitDropsAssembledValuesAtOnce`, `TestLargeWritesThatArriveTogetherStopAtAPrefixsLimit` | For the cgroup, and most of the flood. [1](flood-passes-a-prefix-limit.md), [2](lowered-cgroup-limit-is-passed.md) |
| K61 | open | The rest: a flood passes the limit by more than a value for each node. | `flood-passes-a-prefix-limit.sh` | To count a write until all members have answered still let one run of ten pass. [1](flood-passes-a-prefix-limit.md) |
| K62 | open | The Python package loses 0.6% of alarms, and some signals during a fork. | `python-loses-an-alarm.sh` | Those in the package's own code are mended. The rest land in finalizers, and to see them the package would have to replace the program's handlers. [1](python-loses-an-alarm.md) |
| K63 | fixed | A go-redis program that logs in by `OnConnect` gets `UNKNOWN` on each pooled connection at a password change. | `own-login` | [1](onconnect-login-gets-unknown.md) |
| K64 | fixed | A slow stock subscriber falls far behind before states are skipped. | `TestOldStatesDoNotFillTheNodesSendBuffer` | For the node's own buffer. [1](slow-subscriber-falls-behind.md) |
| K64 | impossible | The rest: the client's own buffers. | `slow-subscriber-falls-behind.sh` | A client that queues messages sends the same packets as one that handles them. [1](slow-subscriber-falls-behind.md) |
| K65 | fixed | On a small budget, a light connection is refused and not held back once requests take half their room. | `TestALargeWriteWaitsForRoomIfItCanBeHeld` | [1](small-budget-refuses-light-clients.md) |
| K66 | fixed | `async with` on a pipeline of a never-connected asyncio `RedisCluster` raises the library's error, with no id. | `test_unconnected.py` | [1](async-with-hides-a-callers-id.md) |

## Its leads

Each was seen once, or found by reading.

| Row | State | What happened | Test | What was tried, or why; files |
|---|---|---|---|---|
| K67 | not reproduced | A key could end late if a wide node is paused in mid-step, or an owner's monotonic clock stood still. | | An owner was paused 29 times: of 90,913 keys none was over 2 ms late. A standing monotonic clock was not tried. |
| K68 | not reproduced | Writes of a connection were reordered when channels folded at the finish (mended). The change from one channel to four has no such guard, and relies on TCP's order. | | 3,596,000 pipelined writes stayed in order through an upgrade and its finish. |
| K69 | not reproduced | After a power cut with two emptied disks, the last slots resumed after 123 s. | | Four runs took 7 to 11 s. |
| K70 | open | After a reboot beside a narrow member, 659 slots had no owner at the end. | `reboots-beside-a-narrow-member-never-end.sh` | It was reproduced. A fix was built, and taken out again untried. [1](reboots-beside-a-narrow-member-never-end.md) |
| K71 | not reproduced | A narrow uplink, or a round trip that jumps under large writes, gave other nodes' clients errors for 12 to 20 s. | | One run each. Light clients had errors only in the second of a kill. After a jump to 100 ms, 22 of 109 large writes failed, which was not traced. |
| K72 | not reproduced | A mended uplink had no slots after 40 s; a narrow one left 1,666 slots ownerless for 10 s; with nodes 500 ms apart, one gave up its slots. | | A mended uplink had its share within 5 s, twice. At 500 ms no node gave up slots. |
| K73 | not reproduced | `status` costs a fleet's node its slots, and joins fail reads. Errors on starved cores, with wrong clocks, behind large values or at a site's loss. | | Only before that release: with 30 nodes, and under a light load. [1](errors-without-a-script.md) |
| K74 | not reproduced | A clean stop on saturated cores gave bystanders two `TRYAGAIN`s and an `UNKNOWN`; a pause gave one an error. | | In 12 clean stops on two cores. |
| K75 | not reproduced | Behind heavy scripts a light `INCR` got `UNKNOWN`, and light clients waited 10 s. Writes of 1 MiB on one core gave up to 27 errors in 20 s. | | One run each, behind 600 endless scripts and with large writes on one core: no error. |
| K76 | not reproduced | Where thousands of slots keep failing, those late in the queue seldom campaign. A refilled node beside saturated owners is taken for late. | | A refilled node had its share after 2 s under load. Thousands of failing slots were not produced. |
| K77 | fixed | Three of nine exports gave up, three at a time under faults. `backup schedule --user` does not warn that it saves only that user's keys. | `TestAnExportOutlastsFailoversAndOtherExports`, `TestOneUsersViewsDoNotHoldUpAnothersBackup` | The causes of giving up were found by reading. A new run gave 104 right exports of 104, under 15 faults. [1](team-with-a-rate-cannot-export.md), [2](schedule-counts-a-part-for-the-whole.md) |
| K78 | fixed | Behind a balancer, a Go `Watch` took over 20 s to start, and node-redis's cluster client waited out a freeze. A new connection's scout takes a cut-off node for sound. | `TestAWatchComesBackFromEachAddressThatHasNeverAnswered` | For Go. [1](go-watch-behind-a-balancer-is-blind.md) |
| K78 | not tried | The rest: node-redis, and the scout. | | |
| K79 | fixed | A user with `+evalsha` but not `+eval` may get `NOPERM` for a package's `ONCE id EVALSHA`. | `digests-only` | [1](package-turns-evalsha-into-noperm.md) |
| K80 | not reproduced | `bench zones` counts one to three attempts as `broken`, with no fault. | | None in three runs. |
| K81 | not reproduced | A pipeline of an ioredis `Cluster` that had ended never returned. | | An ended cluster's pipeline returned. One that never connected hangs without the package too. |
| K82 | fixed | An owner's overload counts at the forwarding node, and might bench it. | `TestARefusalSaysWhetherItWasAnotherNodes`, `TestAnotherNodesRefusalsDoNotCountAsOverload` | [1](any-refusal-benches-a-node.md) |
| K83 | not reproduced | A thawed node often cuts a new link, which doubles its probation; the 10 s hand-back that was reported did not recur. | | Four thaws doubled the probation once each. |

## Its loosened tests

| Row | State | What happened | Test | What was tried, or why; files |
|---|---|---|---|---|
| K84 | fixed | Chaos gives a needed `resume` 60 s, not 3. | `TestARescueGoesToAnUpgradedNode`, `TestABareMajorityServesOnTheOperatorsWord` | Put back: it has 3 s. [1](../chaos-features.md#two-loosened-tests) |
| K85 | fixed | The simulator's randomly lossy owner may take 10 s to lose its slots, not 2. The old story passed 110 seeds of 120. | `TestAnOwnerThatLosesPacketsAtRandomLosesItsSlots` | Put back: 2 s, with the seeds that it had. Of 240 other runs, 6 took up to 2.3 s. [1](lossy-owner-keeps-its-slots.md) |
| K86 | not put back | The simulator's last check waits for pending leaps of time and held-up closes. | `TestTheLastCheckWaitsForASlowFrameOnlyWhileItCanArrive` | Both are faults that are still going on, and the limit of 15 s includes the waits. The wait was narrowed to frames that can still arrive. [1](simulator-awaits-a-closed-link.md) |
| K87 | not put back | `stopGrace` went from 15 s to 30 s. | | The old limit was wrong: the manual and the unit allow 30 s, since a stop waits up to 20 s for a pipeline. [1](stop-is-killed-while-it-drains.md) |
| K88 | not put back | `TestNothingThatAWriterDoesStopsBackups` demands a refusal and `--after 0`, not an unasked import. | `TestNothingThatAWriterDoesStopsBackups` | No import can take such a file unasked and never lower a token. [1](high-versions-still-lower-tokens.md) |
| K89 | not put back | `TestAWriteKeepsTheOutageOpenWhileTheClocksDenyIt` runs only in format 5. Format 6 refuses the key where 5 ended it on time. | `TestAWriteKeepsTheOutageOpenWhileTheClocksDenyIt`, `TestAWriteUnderSlowClocksLetsNoTermBeServedPastItsDeadline` | To end the key on time would end others early. Since the fix of K7, the test demands the refusal in format 5 too. [1](wrong-clocks-that-are-left.md) |
| K90 | not put back | Three known-bug scripts were retired though they cannot pass: `lease-late-without-all-rebooting`, `step-after-a-cut-ends-keys` and `stock-client-resends-a-write`. | | They demand what K16, K34 and K14 show to be impossible. |
| K91 | fixed | `upgradeAndGoBack` no longer shows a refusal in a cluster that could have changed its map. Crowded joins have no passing end-to-end test. | `TestAFinishIsRefusedIfSomeSlotsAreDownThoughTheMapCanChange`, `TestNodesThatJoinAtOnceOnOneCoreSettle` | Put back for the finish, as a new test. Crowded joins have a test with 20 nodes, which asks only that they settle; 50 are K31. [1](../chaos-features.md#two-loosened-tests) |
| K92 | fixed | Stories run with four shards. With sixteen, at least four on the pace of takeovers, hand-overs and catch-ups failed. | `TestSmallWritesGoOnBesideACatchUpThatTheMajorityNeeds`, `TestMembersAtTheirBrimTakeTheEndsOfBoundKeys`, `TestIdleSlotsAreTakenOverAFewAtATime`, `TestHandOversGoInSmallBatchesAndEndSoon` | Put back: those stories run with 1, 4 and 16 shards. [1](../simulator.md#stories-with-other-seeds-and-shards), [2](stories-fail-with-sixteen-shards.md) |
| K93 | no bug | `failed-write-leaves-a-false-sign` cannot make its write fail. Builds without the counting of undos, or without `MayLink`, passed the real-node checks. | `TestALateChangeThatMayBeHarmlessLeavesADoubtUntilItIsHeeded` | The project's own checks can fail: three tests of `cluster` do if `MayLink` allows all, and "an undo that keeps no clock" is a planted mistake. The script was a tester's, is not in the project, and was not mended. No check on real nodes was added. |
| K94 | fixed | Tests skip without root, XFS, Valkey 9, Chromium, client libraries or an earlier release's build. One planted-bug test skips under `-race`. | `internal/check/need/need.go` | In CI a missing tool fails its test. [1](missing-tool-skips-in-ci.md) |
| K94 | not put back | The rest: root, a kernel's features, the history, and `-race`. | | These still skip. The planted bugs run without the race detector. [1](missing-tool-skips-in-ci.md) |

## What nobody had checked

| Row | State | What happened | Test | What was tried, or why; files |
|---|---|---|---|---|
| K95 | not reproduced | Commits after 9701a92e, above all 4e58afe9 (late frames on folded channels) and 075888d5 (an empty backlog takes any operation). | | Recorded runs broke no promise. |
| K96 | not reproduced | Fixes by the testers who found the bugs: rates on many keys, `CLIENT CAPA keywise`, a taken cluster port, clock anchors, and kept permits. | | One short run of each held. Clock anchors were not tried. |
| K97 | not reproduced | `serve` re-executes for timer slack, workers link to `runtime.goyield`, and the Python package wraps `os.fork`. The last reread covered only part of 477 files. | | Python's part held in 776 forks. The rest was not tried. |
| K98 | fixed | The simulator has no `TICKET` or prefix limits, and chaos has no change of the replicas. | `TestAChangeOfTheReplicasKeepsEveryPromise` | The simulator has `--shops` and `--squeeze`, and fault runs change the replicas. [1](../chaos-features.md), [2](../simulator.md) |
| K99 | not reproduced | On the release's build: upgrade steps 1, 2, 6 and 7, packages, rights, lines, prefix and size limits, most clocks wrong, overdue keys, outages beyond the retry window, a deleted data file, changes of the replicas, over 18 nodes. | | Only upgrades, lines, changes of the replicas, and 24 and 72 nodes were checked. |
| K100 | fixed | Old snapshots across a growth of the replicas, and a growth without the operator's word. | `TestGrowthAsksForTheOperatorsWordIfASlotMayHaveHadTwoMembers` | Trying it showed K4. [1](two-snapshots-serve-after-a-growth.md) |
| K101 | not reproduced | Imports under partitions, power cuts or wrong clocks; a TLS source; the packages' waiters under real faults. | | Only a TLS source, interrupted imports and a slow clock were tried. The last gave [a find](import-beside-a-slow-clock-lowers-tokens.md). |
| K102 | not reproduced | Transactions under wrong clocks or a change of the replicas; the packages' following of prefixes; a prefix at its limit of keys. | | Transactions held under wrong clocks. A full prefix gave [a find](full-prefix-ends-its-followers.md). |
| K103 | not tried | Real libraries against `MOVED`; collections that shrink at full memory; Jedis, Lettuce and mapped ports. Java and .NET examples never ran on their clients. | | No node says `MOVED` any more, and shrinking is N52. The clients for Java and .NET could not be run. |
| K104 | not tried | Real reverts with TLS, under load or on KVM. `vmclock` has never run on a hypervisor. | | It needs a hypervisor. |
| K105 | not tried | A real cgroup, over 100 MB a node, partitions during a held change, over eight holds, and 16 real cores. | | Over eight holds are K43. |
| K106 | not tried | The Helm chart with a kubelet, scheduler or real volumes; the image's build; systemd units; the dashboard in Grafana. | | It needs a container engine, systemd and Grafana. |

## Found since

Many were caused by the fixes above, and were in no release. [Further leads](leads-from-testers-of-fixes.md) have no script.

| Row | State | What happened | Test | What was tried, or why; files |
|---|---|---|---|---|
| new | fixed | [With one node down, a forwarder never reached an owner](nested-guide-hides-an-owner.md) | `TestAForwarderWithoutACornerReachesASecondOwner` | |
| new | fixed | [A delete without an id was refused for want of room](lent-id-refuses-a-delete.md) | `TestADeleteIsNotRefusedForItsLentID` | |
| new | fixed | [Small writes that met the disks' brim stopped their slot](small-writes-at-the-brim-stop-a-slot.md) | `TestSmallWritesThatMeetTheBrimStopNoSlot` | |
| new | fixed | [One wrong clock was not outvoted once another node had gone](own-wrong-clock-forgets-an-absent-vote.md) | `TestAnOwnersClockThatIsWrongAlreadyStaysOutvotedWhenANodeGoes` | |
| new | fixed | [Renames closed the followers of a full prefix](full-prefix-ends-its-followers.md) | `TestAFullPrefixMayRenameItsKeys`, `TestAPrefixWithTooManyKeysIsRefusedAndLetGo` | [The rest](renames-end-a-full-prefixs-followers.md) was mended later. |
| new | fixed | [A command on keys of several slots runs twice](many-keys-command-runs-twice.md) | `TestACommandWhoseKeysAwaitTheWindowRunsOnce` | |
| new | fixed | [An outage shortens the retry window beside a fast client](outage-shortens-the-window-beside-a-fast-client.md) | `TestAnOutageBesideAFastClockShortensNoOtherWindow`, `TestTheLeadOfAFastIDTakesFourBytesAndWaitsForFormat7` | |
| new | fixed | [An overdue waiting line blocked a free lease](overdue-key-blocks-others.md) | `TestAnOverdueLineKeepsNobodyFromAFreeLease` | |
| new | fixed | [A prefix's limit refused a pop](full-node-refuses-a-delete-of-several.md) | `TestRoomGoesByTheWholeOperation`, `TestWhatIsFreedOutsideAPrefixMakesNoRoomWithin` | |
| new | fixed | [The repeat of an `EVALSHA` got `NOSCRIPT`](repeat-of-evalsha-gets-noscript.md) | `TestARepeatOfAForgottenScriptGetsItsReply`, `TestARepeatedTransactionGetsItsReplyThoughItsScriptIsForgotten` | |
| new | fixed | [A delete that ran twice lost a later write](many-keys-command-runs-twice.md) | `TestACommandWhoseKeysAwaitTheWindowRunsOnce` | |
| new | fixed | [A repeat with an option in another case got `IDREUSED`](respelt-option-gets-idreused.md) | `TestARepeatMayRespellAnOptionButNoMember`, `TestSpellingsHaveOneMeaningForGood` | [The rest](reordered-options-get-idreused.md) was mended later. |
| new | impossible | [A key stayed overdue though it was written after the finish](written-key-stays-overdue-after-the-finish.md) | `TestAKeyThatOutlivedAPowerCutBeforeTheFinishDoesNotEndEarlyAfterIt` | A write cannot tell an outage from a step of the clocks. The manual was wrong. |
| new | fixed | [A failed `Acquire` still took its lease](go-acquire-not-applied-takes-the-lease.md) | `grant-after-a-pause` | |
| new | fixed | [A Go watch tried every hidden address before the balancer](go-watch-behind-a-balancer-is-blind.md) | `TestAWatchComesBackFromEachAddressThatHasNeverAnswered` | |
| new | fixed | [go-redis's `Watch` got `MOVED`](goredis-without-redirects-gets-moved.md) | `TestClusterPortServesAnyKey` | |
| new | fixed | [An ioredis's transaction ran without its `WATCH`](ioredis-cluster-exec-loses-its-watch.md) | `TestIoredisIsShownOnlyTheNodeThatItAsks` | |
| new | fixed | [`rejectInFlight` passed for single calls](node-redis-rejects-in-flight-per-call.md) | `sockets.test.js` | |
| new | fixed | [A reused id got the other command's reply](package-confirms-a-reused-id.md) | `given-id-reused` | |
| new | fixed | [A pipelined read got `OOM` through the packages](package-read-gets-oom.md) | `reads-at-a-limit` | |
| new | fixed | [The packages needed the right to `EVAL` for `EVALSHA`](package-turns-evalsha-into-noperm.md) | `digests-only` | |
| new | fixed | [The PHP example called a write refused that had run](php-example-fails-at-a-kill.md) | `test/clients/php/once_test.php` | |
| new | fixed | [A shift's quota started again after the clocks stepped back](quota-starts-again-within-its-shift.md) | `TestACountDoesNotStartAgainWithinItsPeriod` | |
| new | fixed | [A broken link dropped all users](broken-link-drops-all-users.md) | `TestALinkToNothingIsABadFileAndNoAbsentOne`, `TestADamagedAuthorityBesideASoundOneIsRefused` | |
| new | fixed | [An export of a pattern replaced a good backup with an empty one](export-of-a-pattern-is-empty.md) | `TestAPrefixThatSelectsNothingReplacesNoBackup` | |
| new | fixed | [An import bound one holder's keys to another's lease](import-binds-keys-to-anothers-lease.md) | `TestAnImportBindsNoKeyToAnothersLease` | |
| new | fixed | [An import took an upgrade for finished](overwrite-before-the-finish-repeats-a-version.md) | `TestNothingIsImportedDuringAnUpgrade` | |
| new | fixed | [A node that returned on release 5 spoiled exports](old-node-spoils-exports.md) | `TestOnlyANodeThatServesCanCallAQueryMisspelled` | |
| new | fixed | [A node of the previous release stalled a removal](old-node-defeats-resume.md) | `TestANodeThatWasLeftBehindDoesNotDefeatResume`, `TestANodeThatWasLeftBehindCanBeRemoved` | |
| new | fixed | [A repeated copy left half a collection](overwrite-at-a-limit-ruins-a-collection.md) | `TestAnImportThatIsCutShortOrDisturbedSpoilsNoCollection`, `TestAbandonedPagesAreDropped` | |
| new | fixed | [Before the finish, half of a transaction deleted a key](limit-leaves-half-a-transaction.md) | `TestARefusalUndoesTheWholeTransactionOrScript`, `TestAnOptionThatOnlyRedisHasAbortsATransaction` | |
| new | fixed | [Two snapshots from a time of two members served after a growth](two-snapshots-serve-after-a-growth.md) | `TestAGrowthNeedsAWordIfASlotHasHadTwoMembers`, `TestGrowthAsksForTheOperatorsWordIfASlotMayHaveHadTwoMembers` | |
| new | fixed | [A retry during an upgrade got `IDREUSED`](upgrade-retry-gets-idreused.md) | `TestOwnersOfRelease5KnowRepeatsAndRefuseNewCommandsForGood`, `TestARepeatMatchesWhateverItsUsersRightsAndItsFirstOwnersRelease` | |
| new | fixed | [A users file of release 5 was refused](users-file-of-release-5-is-refused.md) | `TestAUserOfScriptsNeedsOnlyTheCommandsOfRelease5` | |
| new | fixed | [A busy slot on a full node is never exported](busy-slot-on-a-full-node-is-never-exported.md) | `TestAViewOnAFullNodeOutlastsTheOverwritingOfItsSlot` | |
| new | fixed | [A scan that was out of time skipped keys](slow-match-skips-keys.md) | `TestAScanThatMatchesSlowlyEndsWithinAPage` | |
| new | fixed | [An export from release 6 took over a minute for one key](export-of-release-6-crawls.md) | `TestAnExportFromRelease6TakesNoViewOfAnEmptySlot`, `TestOnlyAUserWhoSeesAllKeysSkipsSlotsAtAnOlderNode` | |
| new | fixed | [An export from release 6 lacked a lease that changed hands](export-of-release-6-drops-a-lease.md) | `TestAnExportFromRelease6HasALeaseThatChangesHands` | |
| new | fixed | [A killed import held a team's room](killed-import-holds-a-teams-room.md) | `TestADeleteDropsPagesThatHaveStoppedComing` | |
| new | fixed | [Release 6's import stopped half-way in mid-upgrade](no-import-in-mid-upgrade.md) | `TestRelease6sImportIsRefusedBeforeItWritesDuringAnUpgrade` | |
| new | fixed | [An export from release 6 had both names of a renamed key](export-from-release-6-halves-a-transaction.md) | `TestAnExportFromRelease6HasOneNameOfABoundKey` | |
| new | fixed | [An export across releases failed at a failover](export-from-release-6-fails-at-a-failover.md) | `TestAViewEndsWithTheSameErrorAsInRelease6` | |
| new | fixed | [A write ran after its id had been resolved](write-runs-after-its-resolve.md) | `TestAResolveThatAnImportLeavesInDoubtStillClosesItsID` | |
| new | fixed | [A joining node refused ids in an upgrade](joiner-refuses-ids-in-an-upgrade.md) | `TestNothingIsSentBeforeTheOwnersReleaseIsKnown` | |
| new | fixed | [An import beside a slow clock lowered tokens](import-beside-a-slow-clock-lowers-tokens.md) | `TestNothingIsImportedWhileTheClocksDisagree` | |
| new | fixed | [A removal asked a node that had missed the finish](removal-asks-the-old-node.md) | `TestARescueGoesToAnUpgradedNode` | |
| new | fixed | [A refusal parted ioredis from its `WATCH`](refusal-parts-ioredis-from-its-watch.md) | `TestIoredisWithAnOldListIsServed` | |
| new | impossible | [ioredis lists nothing while it reconnects](ioredis-lists-nothing-while-it-reconnects.md) | `ioredis-lists-nothing-while-it-reconnects.sh` | An empty list asks no node, and the first addresses are asked with a plain client's bytes. |
| new | fixed | [With one primary shown, redis-py died with it or counted twice, and a dead one was named for all slots](sums-repeat-keys-without-cluster-ports.md) | | By undoing the fix that caused them. It has no test of its own. |
| new | fixed | [The readers of a bound key ended its lease](readers-of-a-bound-key-end-its-lease.md) | `TestARenewalDoesNotWaitForTheReadersOfABoundKey` | |
| new | fixed | [An `EXPIRE` after a saved write was refused](expire-after-a-write-is-refused.md) | `TestAWriteThatPassesAPrefixsLimitCanStillGetItsExpiry` | By undoing the fix that caused it. |
| new | fixed | [`upgrade finish` asks the node whose disk has stalled](finish-asks-the-stalled-node.md) | `TestAChangeGoesToANodeWhoseDiskWorks` | |
| new | fixed | [A full restore revived a ride](full-restore-revives-a-ride.md) | `TestAssignGoesByItsOwnKeysWhereNoEarlierCallerWrites` | |
| new | fixed | [The readers of a bound key end a working holder's lease](readers-end-a-working-holders-lease.md) | `TestARenewalDoesNotWaitForTheReadersOfABoundKey`, `TestAScriptThatEndsALeaseTooSoonTakesEffectOnce` | |
| new | open | [A hot document stalls a JavaScript client](hot-document-stalls-a-js-client.md) | `hot-document-stalls-a-js-client.sh` | To let writes pass reads while the client is behind lost data, and was undone. Ids for larger reads mend it in part. |
| new | fixed | [A hurried JavaScript pipeline deleted what it had not read](hot-document-stalls-a-js-client.md) | | By undoing the fix that caused it. It has no test of its own. |
| new | fixed | [Restarts at the disks' brim stalled a slot](restarts-at-the-brim-stall.md) | `TestACandidateWithNoRoomGivesUp`, `TestAFullMemberWhoseDiskWasOnlyBusySaysSo` | |
| new | fixed | [`upgrade finish` refused what status had just advised](finish-goes-by-one-look.md) | `TestANodeThatWasLeftBehindCanBeRemoved`, `TestAFinishOutwaitsAHandOverButNotAnOutage` | |
| new | fixed | [An export from release 6 had a short lease without its keys](short-lease-of-release-6-lacks-its-keys.md) | `TestAnExportFromRelease6HasNoShortLeaseWithoutItsKey` | |
| new | fixed | [An import's collections filled each other's room](overwrites-fill-each-others-room.md) | `TestOverwritesTakeTurnsWhereTheyDoNotFitTogether` | |
| new | fixed | [The Go client's `Exec` outlasted `RetryFor`](go-exec-outlasts-retryfor.md) | `TestAWaitForTheCatalogCountsTowardMaxCallsAndRetryFor` | |
| new | fixed | [A new go-redis client could fail its first command](goredis-dials-before-its-hook.md) | `TestADialThatBeginsInTheConstructorFailsNoCommand` | |
| new | fixed | [Reads between deletes failed at a limit](package-read-is-overtaken-at-a-limit.md) | `reads-between-deletes`, `long-alternation` | |
| new | fixed | [A pipelined read saw the write behind it](package-read-sees-a-later-write.md) | `read-before-a-doubt` | |
| new | fixed | [A transaction with a read-only first key got `UNKNOWN` after a restart](read-only-first-key-fails-after-a-restart.md) | `read-only-and-cut` | |
| new | fixed | [Old and new recipes side by side counted twice](recipes-old-and-new-admit-twice.md) | `TestRecipesShareANewPromoWithEarlierOnes`, `TestRecipesShareADriverWithEarlierOnes` | |
| new | fixed | [`Redeem` failed under the caller's id for a team's user](redeem-with-an-id-fails-for-a-teams-user.md) | `TestRecipesStayWithinTheirTeamsPrefix` | |
| new | fixed | [Bursts of errors fire no alert](bursts-of-errors-fire-no-alert.md) | `test/alerts.yml` | |
| new | fixed | [A lower rate shuts a user out](lower-rate-shuts-a-user-out.md) | `TestALowerRateLengthensNoWait` | |
| new | fixed | [A node that is behind for lack of memory is ready](node-behind-for-memory-is-ready.md) | `TestANodeThatLacksTheMemoryToCatchUpIsNotReady` | |
| new | fixed | [`recover` at an old node ignores torn copies](recover-at-an-old-node-ignores-torn.md) | `TestARescueGoesToAnUpgradedNode` | |
| new | fixed | [`resume` asks the node that was left behind](resume-asks-the-old-node.md) | `TestARescueGoesToAnUpgradedNode` | |
| new | fixed | [A majority that needed a crowded member never served](crowded-majority-never-serves-again.md) | `TestANewOwnerCatchesUpTheCrowdedMemberThatItNeeds`, `TestACrowdedCandidateSheds` | From the finish on. |
| new | open | [The rest: a collection that was rewritten before the finish](crowded-majority-never-serves-again.md) | `crowded-majority-before-the-finish.sh` | The fix needs a header that release 6 cannot read. Two other ways were rejected. |
| new | fixed | [A removal from an absent collection got OOM at a prefix's limit](empty-removal-gets-oom.md) | `TestRemovalsFromAbsentCollectionsAreAnsweredLikeDeletes` | |
| new | fixed | [Expiries and indexes pass a prefix's limit](expiries-pass-a-prefix-limit.md) | `TestExpiriesDoNotTakeAPrefixPastItsLimit`, `TestASortedSetsIndexCountsAtAPrefixsLimit` | |
| new | fixed | [An extended shift's quota started again after the clocks stepped back](extended-quota-starts-again.md) | `TestACountDoesNotStartAgainWithinItsPeriod` | |
| new | fixed | [An odd argument undid a whole transaction](odd-arguments-undo-a-transaction.md) | `TestAFailureThatRedisGivesTooLeavesTheOtherSteps`, `TestProbesAgainstValkey` | |
| new | fixed | [A newer client's repeat of a booking got `IDREUSED`](quota-denies-a-booking-after-a-deploy.md) | `TestAShiftsQuotaWritesNoKeyButItsOwn` | |
| new | fixed | [A quota overwrote a key beside it](quota-overwrites-its-neighbour.md) | `TestAShiftsQuotaWritesNoKeyButItsOwn` | |
| new | fixed | [On release 5, a quota never booked under the caller's id](quota-with-an-id-never-books-on-release-5.md) | `TestAShiftsQuotaWritesNoKeyButItsOwn` | |
| new | fixed | [A trim of long members was refused](trim-of-long-members-is-refused.md) | `TestATrimOfFewLongMembersRunsWhateverStays` | |
| new | fixed | [After a power cut, an earlier shift blocked a quota](yesterdays-shift-blocks-a-quota.md) | `TestAShiftsQuotaWritesNoKeyButItsOwn` | |
| new | fixed | [A lone `DBSIZE` of go-redis is zero](goredis-lone-dbsize-is-zero.md) | `TestClusterPortRefusesEveryStockCount` | |
| new | fixed | [ioredis's transactions fail at a join](ioredis-transactions-fail-at-a-join.md) | `TestIoredisIsShownOnlyTheNodeThatItAsks` | |
| new | fixed | [An ioredis that gives no name loses its `WATCH`](nameless-ioredis-loses-its-watch.md) | `TestIoredisIsShownOnlyTheNodeThatItAsks`, `scan.test.js` | |
| new | impossible | [The rest: its connection ends before `EXEC`](nameless-ioredis-loses-its-watch.md) | `ioredis-reconnects-without-its-watch.sh` | The nodes get the same bytes as from another client's transaction that needs no guard. |
| new | fixed | [A repeated `PSUBSCRIBE` hides a deletion](repeated-psubscribe-hides-a-deletion.md) | `TestAReaderInheritsTheDeletionsThatAnotherHasNotSeen` | |
| new | fixed | [A scan of one old node is empty](scan-of-one-node-is-empty-in-an-upgrade.md) | `TestIoredisIsShownOnlyTheNodeThatItAsks` | |
| new | fixed | [A client's fast clock filled the memory](outage-shortens-the-window-beside-a-fast-client.md) | `TestTheLeadOfAFastIDTakesFourBytesAndWaitsForFormat7` | By undoing the fix that caused it. |
| new | fixed | [A refill stops a slot with one node down](refill-stops-a-slot-with-one-node-down.md) | `TestAMemberKeepsItsVoteWhileItMakesRoom`, `TestAMemberKeepsItsStateUntilALaterOneIsChosen` | |
| new | fixed | [A returned node gets no share while a growth is held](returned-node-gets-no-share-in-a-held-growth.md) | `TestANodeGetsAShareWhileAGrowthIsHeldBack` | |
| new | fixed | [Two collections wedge a returning disk](two-collections-wedge-a-returning-disk.md) | `TestAMemberForksNoMoreThanItsDiskCanTakeAtOnce` | |
| new | fixed | [A failing handler runs less often than in Valkey](failing-handler-runs-less-often.md) | `TestExamples` | |
| new | fixed | [A follower missed a deletion while its library connected anew](goredis-follower-misses-a-deletion.md) | `reconnected-follower` | |
| new | fixed | [The longest command was refused through a package](package-refuses-the-longest-command.md) | `TestAnIDTakesNoRoomFromItsCommand` | |
| new | fixed | [A repeat with its options in another order got `IDREUSED`](reordered-options-get-idreused.md) | `TestSpellingsHaveOneMeaningForGood` | |
| new | fixed | [A pipelined `LPOS` met the limit of a transaction](package-read-takes-too-many-steps.md) | `reads-between-deletes` | |
| new | fixed | [`Assign` forgot a driver's minutes if its user lacked `RENAME`](assign-forgets-minutes-without-rename.md) | `TestRecipesNeedNoMoreRightsAndKeepTheirIDs` | |
| new | fixed | [The new `Redeem` got `IDREUSED` for the old one's id](redeem-denies-its-id-after-a-deploy.md) | `TestRecipesNeedNoMoreRightsAndKeepTheirIDs` | |
| new | fixed | [Renames ended the followers of a full prefix](renames-end-a-full-prefixs-followers.md) | `TestSlotsOfDifferentMomentsDoNotMakeAPrefixTooFull`, `TestAFullPrefixMayRenameItsKeys` | |
| new | fixed | [The error that ended a stock follower had no `ERR` before `CLUSTERDOWN`](follower-gets-a-bare-clusterdown.md) | `TestAPrefixIsFollowedThroughAKillUntilTheMajorityIsLost` | |
| new | impossible | [A refused `WATCH` aborts the next transaction on a pooled connection](refused-watch-aborts-the-next-caller.md) | `refused-watch-aborts-the-next-caller.sh` | The node gets the same bytes from a caller that ignores the refusal, and must refuse that one. |
| new | fixed | [A busy key stalled a JavaScript client](hot-key-stalls-a-js-client.md) | `pairs-go-together` | |
| new | fixed | [A pipelined read saw a later write of two keys](package-read-sees-a-stopped-write.md) | `read-before-a-stop` | |
| new | fixed | [A refused `Assign` brought a deleted ride back](refused-assign-revives-a-ride.md) | `TestAssignGoesByItsOwnKeysWhereNoEarlierCallerWrites` | |
| new | fixed | [`Assign` deleted restored minutes](assign-undoes-a-restore.md) | `TestAssignGoesByItsOwnKeysWhereNoEarlierCallerWrites` | |
| new | fixed | [A near waiter that died held its line for 1.7 s](near-dead-waiter-holds-the-line.md) | `TestAWaitForAChangeIsNoRoundTrip` | |
| new | fixed | [One go-redis follower took another's keys](goredis-follower-takes-anothers-keys.md) | `TestAFollowerThatNoNodeConfirmedTakesNoOthersKeys` | |
| new | fixed | [Some counts still start again after the clocks step back](other-counts-start-again.md) | `TestNoOtherCountStartsAgain`, `TestAnEndedCountTakesNoRoomAndYetDoesNotStartAgain` | |
| new | fixed | [Expired counts filled the memory](expired-counts-fill-the-memory.md) | `TestAnEndedCountTakesNoRoomAndYetDoesNotStartAgain` | |
| new | fixed | [A second listener of node-redis gets no listing](second-listener-gets-no-listing.md) | "each listener of a node-redis client gets the present state" | In the package. |
| new | impossible | [The rest: a stock client](second-listener-gets-no-listing.md) | `second-listener-gets-no-listing.sh` | It sends the same bytes with one listener as with two. |
| new | fixed | [Our clients never followed a prefix that takes over 4 s to read](large-prefix-is-never-followed.md) | `TestANodeSaysThatItIsListingToAClientThatAsks`, `endless-listing` | |
| new | fixed | [A package gave up on a pipeline whose replies kept coming](package-gives-up-on-a-pipeline-that-progresses.md) | `steady-replies` | |
| new | fixed | [A JavaScript follower was lost by a reconnect in an outage](js-follower-is-lost-by-a-reconnect-in-an-outage.md) | "a follower outlasts an outage in which ioredis connects anew" | |
| new | fixed | [go-redis's `Channel` dropped a key's last state](goredis-channel-drops-a-last-state.md) | `TestAStateThatChannelDropsComesAgain` | |
| new | fixed | [A repeat of a watched transaction got `IDREUSED`](repeated-watched-transaction-gets-idreused.md) | `TestAGuardsStampIsNoPartOfTheMeaning` | |
| new | fixed | [A Python pipeline that could not connect ignored `raise_on_error`](python-pipeline-ignores-raise-on-error.md) | `test_a_pipeline_that_is_not_to_raise_gives_each_id` | |
| new | fixed | [On full disks, a pipeline deleted items that it failed to read](package-read-is-overtaken-on-a-full-disk.md) | `reads-between-deletes` | |
| new | fixed | [An owner never learns that a member has its trust back](grant-is-never-acknowledged.md) | `TestAGrantIsAcknowledgedToAnOwnerThatSeemsLost` | |
| new | fixed | [The simulator waited for a frame on a closed link](simulator-awaits-a-closed-link.md) | `TestTheLastCheckWaitsForASlowFrameOnlyWhileItCanArrive` | |
| new | fixed | [`Assign` moves the end of a driver's shift](assign-moves-a-shifts-end.md) | `TestAssignKeepsTheEndOfAShift` | |
| new | fixed | [An import of a prefix binds a key to another holder's lease](import-binds-to-a-lease-outside-its-prefix.md) | `TestAKeyIsNotBoundToAnothersLeaseOutsideItsPrefix` | |
| new | fixed | [One overdue key stops an import](overdue-key-stops-an-import.md) | `TestARestoreKeepsOrReplacesAnOverdueKey` | |
| new | fixed | [Status counts a node that the finish has shut out as up](shut-out-node-counts-as-up.md) | `TestANodeThatWasLeftBehindIsShownAsDown` | |
| new | fixed | [The chart's guard on pods goes stale after a reinstall](guard-goes-stale-after-a-reinstall.md) | `test/containers/rollout.sh` | |
| new | open | [A stock ioredis stays with one node](ioredis-stays-with-one-node.md) | `ioredis-stays-with-one-node.sh` | It is the cost of keeping its `WATCH`. To show the other nodes as replicas was weighed, and would lose that. |
| new | fixed | [A prefix's backup loses its bound keys](prefix-backup-loses-its-bound-keys.md) | `TestAKeyIsNotBoundToAnothersLeaseOutsideItsPrefix`, `TestLaterFormatIsNamed` | |
| new | fixed | [An import of some slots needs the others](import-of-slots-needs-other-slots.md) | `TestAnImportOfSomeSlotsAsksForNoLeaseOfAnother` | |
| new | fixed | [A node panics at every start, after transactions before a sweep](early-mark-stops-a-node-from-starting.md) | `TestTheMarkOfBundlesIsNotLoadedAsARegister` | |
| new | fixed | [`Assign` wipes a driver's minutes after the clocks step forward](assign-loses-minutes-after-a-step.md) | `TestAssignKeepsTheMinutesWhenTheClocksStepForward` | |
| new | fixed | [A member whose disk hangs defeats `resume`](stalled-disk-defeats-resume.md) | `TestAResumeAwaitsASlowDiskButNotAHungOne` | |
| new | fixed | [An upgraded node never catches up under an owner of release 6](upgraded-node-never-catches-up.md) | `TestAMemberThatIsNotToldWhatIsChosenForksUpToItsBrim` | |
| new | open | [The rest: a disk that cannot hold the collection twice](upgraded-node-never-catches-up.md) | `tight-disk-stays-behind-under-release-6.sh` | To make room, a member needs a word that release 6 never gives. Release 6 itself fills its disk there. |
| new | no bug | [A resent read falls behind its pipeline's release](resent-read-falls-behind-a-release.md) | | Different keys are not ordered. |
| new | fixed | [An export of a full node repeated a key](export-of-a-full-node-repeats-a-key.md) | `TestAViewOnAFullNodeListsLargeKeysOfOnePositionOnce` | |
| new | fixed | [One other booking let an expired count start again](count-forgets-its-end.md) | `TestNoOtherWriteMakesAKeyForgetItsEnds` | |
| new | fixed | [A moment of fast clocks shut a count that had run for long](fast-moment-shuts-an-old-count.md) | `TestTimeThatFastClocksSkippedStaysOpenToAnOldCount` | |
| new | fixed | [Status called an emptied node silent](emptied-node-is-called-silent.md) | `TestANodeOnAnEmptyDirectoryIsNotCalledSilent` | |
| new | fixed | [`Assign` moves a shift's end after the clocks step](assign-moves-the-end-after-a-step.md) | `TestAssignKeepsTheMinutesWhenTheClocksStepForward` | |
| new | fixed | [A test of counts depended on its ports](count-test-depends-on-its-ports.md) | `TestAnUpgradedClusterNamesItsClusterPortsOnlyWhenTold` | |
| new | fixed | [go-redis's `Channel` repeated one message for good](goredis-channel-repeats-one-message-for-good.md) | `TestARepeatHoldsUpNoStateThatChannelHasYetToGive` | |
| new | fixed | [A JavaScript follower that connected anew missed keys or deletions](js-restored-follower-gets-no-listing.md) | "a listing that is cut off keeps what earlier sockets have told" | |
| new | fixed | [A transaction of 1,000 steps failed if its first key was read-only](longest-transaction-fails-with-a-read-only-key.md) | `TestTheStepThatAClientPutsInFrontIsNotCountedAfterTheFinish`, `read-only-first-step` | |
| new | fixed | [Long pipelines of writes and large reads get their readers closed](mixed-pipelines-get-readers-closed.md) | `TestLateRepliesToWritesDoNotHideTheLargeReadsBetweenThem` | For most cases. |
| new | fixed | [The rest: a few steady readers are still closed](mixed-pipelines-get-readers-closed.md) | `TestASmallNodeKeepsSteadyReadersOfLongPipelines` | |
| new | fixed | [Four errors of scripts undid a transaction, which they do not in Redis](script-errors-undo-a-transaction.md) | `TestAScriptThatFailsAsInRedisLeavesTheOtherSteps` | |
| new | fixed | [A pipelined write got `TRYAGAIN` in place of `OOM`](tryagain-in-place-of-oom.md) | `TestGrowthThatIsOvertakenAfterItsRefusalEndsWithThat` | |
| new | fixed | [A returning disk could still fill for good](returning-disk-still-wedges.md) | `TestAVouchForksNoMoreThanTheDiskCanTake`, `TestAMemberWhoseDiskHoldsAStateOnceTakesAnUnchosenChangeOfSomePages` | |
| new | fixed | [An expiry beyond 2^52 ms was cut down](far-expiry-is-cut-down.md) | `TestAnExpiryBeyondAnyCountdownIsShownWhole` | |
| new | open | [At a user's rate, a pipeline deletes items that it failed to read](package-deletes-unread-at-a-rate.md) | `package-deletes-unread-at-a-rate.sh` | A fix was built, and taken out again untried. |
| new | fixed | [A prefix meant less to a backup than to rights and limits](prefix-export-lacks-its-lines.md) | `TestAnExportOfAPrefixHasTheLinesOfItsLeases` | |
| new | fixed | [Short writes that make large values overran small disks](short-writes-overrun-small-disks.md) | `TestAnOwnerPacesShortWritesThatMakeLargeValues` | |
| new | fixed | [A test removed its markers while a node put them back](flaky-cleanup-of-markers.md) | `TestARefilledDiskKeepsItsVoteThroughAPowerCut` | |
| new | fixed | [`recover` did not say that a torn copy may lack old keys](torn-copy-lacks-old-keys.md) | `Example_tornCopiesMayLackOldKeys` | |
| new | fixed | [`Assign` ignored a small move of a shift's end](assign-ignores-a-small-move-of-the-end.md) | `TestAssignKeepsTheEndOfAShift` | |
| new | fixed | [go-redis's `Channel` got an outdated warning](goredis-channel-repeats-a-stale-warning.md) | `TestARepeatSaysNothingThatNewerMessagesHaveOutdated` | |
| new | fixed | [`node remove` took an old map for the end of a removal](remove-trusts-an-old-map.md) | `TestARemovalIsNotEndedByAMapFromBeforeTheNodeJoined` | |
| new | fixed | [An ioredis `Cluster` forgot its patterns](ioredis-cluster-forgets-its-subscriptions.md) | `TestAPrefixIsNotConfirmedToAClientThatHasHungUp` | |
| new | open | [A stock ioredis `Cluster` with a sharded subscription forgets its patterns](stock-cluster-with-ssubscribe-forgets.md) | `stock-cluster-with-ssubscribe-forgets.sh` | The rest of a fixed bug. No fix was tried for it. |
| new | open | [Eleven fresh seeds of the simulator fail](fresh-seeds-fail.md) | `fresh-seeds-fail.sh` | Some were traced in part. No fix was tried. |
| new | open | [`resume` left a few slots down](resume-leaves-slots-down.md) | `resume-leaves-slots-down.sh` | A fix passed the script twice, and was left out with its safety unchecked. |
| new | open | [A stock ioredis loses its prefix in an outage](stock-ioredis-loses-its-prefix-in-an-outage.md) | `stock-ioredis-loses-its-prefix-in-an-outage.sh` | No fix was tried. |
| new | fixed | [A newcomer refused the slots that were to be its alone](only-future-member-refuses.md) | `TestASlotIsFoundWhileItWaitsToMove` | |
| new | fixed | [The chart's test could restore the wrong backup](chart-test-restores-the-wrong-backup.md) | `test/containers/run.sh` | |

## Two later seeds

Of 100,000 fresh seeds from 531,000,000, on 98772aa6, two failed, both for want of progress. None was unsafe. In 531079001 a read gets no result, in a slot that has reached epoch 1,496. In 531086474 a former member does not drop its slot.
Both are mended: [a corner of the grid](short-row-has-one-corner.md), and [a wait for a greeting](greeting-outlasts-congestion.md).

## A review of the changes after 5fa246dc

By a model that had written none of them.

**The shorter page of guarantees** kept every promise, but had lost or blurred about ten limits, which are back. The largest: a retry without an id is a second write, a receipt can end with its lane's next operation, and a stock cluster client gets each key from each node.
An import needs protocol 7, and no longer a finished upgrade: a test imports into a mixed cluster. The page of commands still said so of its commands for backups.

| Test | Verdict |
|---|---|
| The catch-ups' share of spare time | Weaker: a mean would hide a swing. No spell is off by more than 0.004, so the last is judged alone again, within the old 0.01. |
| `TestOneResumeIsEnoughBesideMembersThatAreBehind` | Weaker than the script: it always gave `--accept-data-loss`. Now it does so only after 30 s. Without new permits it fails 3 runs of 3. |
| "Questions slow down" | As strict. Without the rule, a member is asked 27 times and the test fails. The old story stays. |
| `PeekKey` | As strict. Its one caller gives it only repairs, and decodes a forward. |
| `everyLaneAcknowledges` | As strict. Both of its tests catch it. |
| 36fb6c62 | Taken back by 1bba0df4. That raises the limit from 1.06 values to 1.75, which two still exceed, and demands the same one close. |
| [The lossy owner](lossy-owner-keeps-its-slots.md) | Looser for one run: 4 s and not 2. It hides no change: of its 128 runs, 4 take over 2 s on 5fa246dc and 5 now, and the worst 2.25 s on both. |
| The stopwatch of go-redis's lease | Looser: 20 ms and not 400, since the engine retries sooner. By reading, a slow machine could hide the mistake. Left. |
| `dead-neighbours`, `forwarded-neighbours` | No longer run for go-redis, whose engine is the Go client's, which never ran them. Left. |

**[Absences](../absences.md).** Reading found no lost write or stale read with one reverted disk, and nor did 1,500 fresh seeds of flips, from 770,000,000. Writes, reads and vouches all go through the one tally.
A new owner's header is chosen before it can change a note, and vouching ends only once a majority has all that was chosen. No note is made before the finish, and release 7 ignores the flag of a stopping node.
The cost was understated. The fifth guarantee blamed only reboots. Neither that page nor the changelog said that 2 s and an orderly stop are enough. By reading, stop five nodes a few seconds apart, and the first three do not serve by themselves. Both give the 2 s now.

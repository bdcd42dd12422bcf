# Bugs

One file for each bug: who found it, how it showed, its cause, the fix, the test and the cost. A file has the name of the script that showed it. Every tester was a model that had written none of the code that it tested.

**The [index](index.md) has the state of each bug** that was known at release 8 or found since. The open ones that have a test are the README's [known issues](../../README.md#known-issues). Every other file here tells of a bug that is mended, unless it says otherwise.

Older files cite rows of [the list at 80ced39](list-at-80ced39.md), or of a later one, of which [the notes on what was tried](tried-at-releases-6-and-7.md) are kept.
Testers left [further leads](leads-from-testers-of-fixes.md), and this one: with 40 busy nodes on two cores and other load beside them, slots changed owner in three of five runs of f835d525, and four of six since.

## All files

In the order of their names.

- [A copy that had only been started gave its original a sign](abandoned-copy-discredits-the-original.md)
- [A redis-py pipeline that raised between two replies spoiled its connection for others](abandoned-pipeline-poisons-the-pool.md)
- [Reports that nobody awaited kept a node "slow", and stalled a removal](abandoned-reports-keep-a-node-slow.md)
- [Writes of an interrupted import landed after the next one](aborted-import-writes-after-the-next.md)
- [The case `address-map` failed now and then](address-map-is-flaky.md)
- [`REGRID STATUS` stayed a minute on a dead socket](admin-command-stays-on-a-dead-socket.md)
- [Two cut-off nodes without copies were slow to refuse](adrift-by-the-phase-of-ticks.md)
- [The agent committed after a refused `WATCH`, and differed from a node in other ways](agent-commits-after-a-refused-watch.md)
- [A pipeline still deleted what it had failed to read](agent-deletes-unread-keys.md)
- [The agent never learnt a new authority](agent-never-learns-a-new-authority.md)
- [The agent took gigabytes past its limits](agent-passes-its-limits-of-memory.md)
- [The agent ran the body of an HTTP request](agent-runs-an-http-body.md)
- [The agent ended a bar too soon: without `sock_diag`, and behind large replies](agent-without-sock-diag-deletes-unread.md)
- [Under its systemd unit, only root could use the agent](agents-unit-shuts-its-clients-out.md)
- [`UNSUBSCRIBE` at the agent dropped messages that were published before it](agents-unsubscribe-drops-messages.md)
- [An alarm in `subscribe` lost a Python subscriber's messages](alarm-in-subscribe-loses-messages.md)
- [Python's package swallowed an alarm that landed while it waited for a node](alarm-is-swallowed.md)
- [An alarm left a transaction's guards in the pool](alarm-leaves-guards-in-the-pool.md)
- [An alarm that raised TimeoutError made redis-py send a write again](alarm-timeout-doubles-a-write.md)
- [At a node, a write destroyed what a like command had failed to read](alike-write-destroys-unread.md)
- [Another user's lane of the same name made a write run twice](anothers-lane-makes-a-write-run-twice.md)
- [Answers outlast the second on full cores](answers-outlast-the-second-on-full-cores.md)
- [Any TRYAGAIN could bench a sound node](any-refusal-benches-a-node.md)
- [The arena panics when it gets no memory](arena-panics-without-memory.md)
- [`Assign` forgot a driver's minutes if its user lacked `RENAME`](assign-forgets-minutes-without-rename.md)
- [`Assign` ignored a small move of a shift's end](assign-ignores-a-small-move-of-the-end.md)
- [`Assign` wipes a driver's minutes after the clocks step forward](assign-loses-minutes-after-a-step.md)
- [`Assign` moves the end of a driver's shift](assign-moves-a-shifts-end.md)
- [`Assign` moves a shift's end after the clocks step](assign-moves-the-end-after-a-step.md)
- [`Assign` undid a move of an end](assign-undoes-a-move-of-an-end.md)
- [`Assign` deleted restored minutes](assign-undoes-a-restore.md)
- [`async with` on a cluster's pipeline raised an error without the id](async-with-hides-a-callers-id.md)
- [The asyncio package fails a burst of calls, and never recovers from an outage](asyncio-burst-fails-with-no-fault.md)
- [`aclose` under way gives `AttributeError`](asyncio-close-raises-attribute-error.md)
- [An asyncio cluster's transaction could not watch after it had queued a command](asyncio-cluster-cannot-watch-after-queueing.md)
- [A transaction of an asyncio `RedisCluster` stopped the event loop for good](asyncio-cluster-transaction-stops-the-loop.md)
- [A caller that gave up within half a second never left a frozen node](asyncio-deadline-never-leaves-a-frozen-node.md)
- [An asyncio cluster pipeline raised `CLUSTERDOWN`, and most of it ran](asyncio-pipeline-fails-but-ran.md)
- [An asyncio subscriber that polled was a period behind](asyncio-poller-is-a-period-behind.md)
- [With an `asyncio.run` for each call, a hasty caller never left a frozen node](asyncio-run-never-leaves-a-frozen-node.md)
- [An asyncio subscriber's memory had no bound](asyncio-subscriber-hoards-messages.md)
- [asynq and Redisson meet a script's limits, and stay stuck](asynq-never-runs-a-large-group.md)
- [A backup did not fit into a cluster like its own](backup-does-not-fit-its-own-cluster.md)
- [Deadlines in a backup after a step of the clocks](backup-moves-an-old-deadline.md)
- [A backup of 400 MB took 3.5 GiB](backup-outgrows-the-charts-memory.md)
- [One alert fired for balancing, and none when every pod was gone](balancing-looks-like-flapping.md)
- [A broken link dropped all users](broken-link-drops-all-users.md)
- [A bulk load that fitted was refused on small disks](bulk-load-refused-on-small-disks.md)
- [A bulk load of middling values stopped slots on small disks](bulk-load-wedges-full-disks.md)
- [In a bundle, two ioredis Clusters could spend each other's guards](bundled-clusters-share-guards.md)
- [A burst of slow writes starved after a blip](burst-starves-after-a-blip.md)
- [Bursts of errors fire no alert](bursts-of-errors-fire-no-alert.md)
- [A busy connection to the agent never recovered from an outage](busy-agent-connection-never-recovers.md)
- [A busy client took too long to give up a dead connection](busy-client-outwaits-a-dead-connection.md)
- [A JavaScript subscriber that kept sending commands was not told of an outage](busy-js-subscriber-is-not-told.md)
- [A busy event loop failed waiting pops](busy-loop-fails-waiting-pops.md)
- [A busy slot on a full node is never exported](busy-slot-on-a-full-node-is-never-exported.md)
- [keyv and Rails dropped a bulk write across slots in silence](caches-hide-a-refused-bulk-write.md)
- [Calls changed places at a `MOVED`](calls-change-places-at-a-moved.md)
- [Among 1,000 nodes, lone calls left their slots' members, and then drowned in probes](calls-leave-their-members.md)
- [A cancelled block kept its lease](cancelled-block-keeps-its-lease.md)
- [A cancelled call leaves no id to resolve](cancelled-call-leaves-no-id.md)
- [A cancelled `WATCH` stayed on the pooled connection](cancelled-watch-fails-the-next-caller.md)
- [A chain of links hides an owner from a sound majority](chain-of-links-hides-an-owner.md)
- [The changelog's rights stopped a node from going back](changelogs-rights-stop-a-node-going-back.md)
- [A channel was dead for a minute after `resume`](channel-is-dead-after-resume.md)
- [The chart's test could restore the wrong backup](chart-test-restores-the-wrong-backup.md)
- [`chmod` or `chown` took sound disks for old ones](chmod-takes-sound-disks-out.md)
- [Each clean stop on a full disk gave 1 MiB of the reserve away](clean-stops-eat-the-reserve.md)
- [Two kinds of client never turn to TCP](client-never-falls-back.md)
- [Fast clocks ended expiries beside an absent member](clock-jump-ends-expiries-beside-an-absent-member.md)
- [JavaScript options lost the package in a clone](cloned-options-lose-the-package.md)
- [The original of a cloned volume counted again](cloned-volumes-original-counts-again.md)
- [Closing a blocking client in a signal's handler applied a pipeline twice](close-in-a-handler-doubles-a-pipeline.md)
- [A closed client went on renewing](closed-client-goes-on-renewing.md)
- [The agent started the long pipeline of a client that had closed](closed-clients-pipeline-starts.md)
- [A closed client's pop still took a job](closed-package-still-pops.md)
- [A fence's refusal could leave a receipt where only deletes fit](closing-receipt-where-only-deletes-fit.md)
- [After a restart, two stock cluster clients find no keys](cluster-clients-find-no-keys.md)
- [Stock cluster clients got no keys, with no error](cluster-clients-miscount-keys.md)
- [`CLUSTER INFO` said `ok` in an outage](cluster-info-is-ok-in-an-outage.md)
- [A blocking cluster pipeline ran in part, and raised an error with no id](cluster-pipeline-runs-in-part.md)
- [redis-py's cluster clients could not WATCH on nodes of 80ced39](cluster-watch-on-old-nodes.md)
- [`configure` crashes a node that has no cluster](configure-crashes-an-empty-node.md)
- [A confined spender disabled another's budget](confined-spender-disables-anothers-budget.md)
- [A client that had only connected knew no other node](connected-client-knows-no-other-node.md)
- [A copy from a replica took nothing, and succeeded](copy-from-a-replica-finds-nothing.md)
- [A copy makes expiring fields permanent](copy-keeps-expiring-fields-for-ever.md)
- [A copy leaves out a sorted set that fits](copy-leaves-out-a-sorted-set-that-fits.md)
- [A copy makes its source evict keys](copy-makes-redis-evict-its-keys.md)
- [A copy takes an empty replica for its source](copy-misses-a-failover-of-its-source.md)
- [A copy of the wrong database succeeds](copy-of-an-empty-database-succeeds.md)
- [A copy on the same machine ran as its original](copy-on-the-same-machine-runs-as-its-original.md)
- [A copy takes one shard for the whole cluster](copy-takes-one-shard-for-all.md)
- [A copy that waits for room fails when a node freezes](copy-that-waits-for-room-fails-with-a-node.md)
- [After slow clocks were put right, live keys vanished in a restore or a power cut](corrected-clock-loses-live-keys.md)
- [A node that is overloaded by scripts gets no relief](costly-scripts-get-no-relief.md)
- [One other booking let an expired count start again](count-forgets-its-end.md)
- [`DBSIZE` gave a number of keys that never was](count-is-no-snapshot.md)
- [A test of counts depended on its ports](count-test-depends-on-its-ports.md)
- [A counter and a write of one hash stalled a shared connection](counter-stalls-a-shared-connection.md)
- [A restore by `cp -a` was served with no command](cp-a-restore-serves-by-itself.md)
- [A budget took credits with large numbers for repeats](credit-with-a-large-number-is-dropped.md)
- [A cluster that many nodes join on crowded cores never settles](crowded-joins-never-settle.md)
- [A majority that needed a crowded member never served](crowded-majority-never-serves-again.md)
- [Busy nodes on crowded cores take each other's slots](crowded-nodes-unseat-each-other.md)
- [A power cut after a step of the clocks ended keys early](cut-after-a-step-ends-keys.md)
- [Stock cluster clients stay with a node that is cut off](cut-off-node-keeps-cluster-clients.md)
- [A flipped bit beyond the last whole extent became a sign later](damage-beyond-the-last-extent.md)
- [A flipped bit in an export was imported](damaged-export-is-imported.md)
- [A damaged file kept its reserve, and its successor had no room](damaged-file-keeps-the-room.md)
- [In an upgrade from release 3, damage to the last commit's header was hidden](damaged-header-hides-in-format-3.md)
- [Data and connections could take the same room within a second](data-and-connections-take-the-same-room.md)
- [A node's data directory opens all datagrams](data-directory-opens-datagrams.md)
- [A refused datagram is parsed, stored and believed](datagrams-come-before-rights-and-rates.md)
- [Copies of datagrams are answered without bound, and early stamps crowd the filter](datagrams-reflect-and-crowd-the-filter.md)
- [Behind a balancer, `DBSIZE` stayed on a frozen node for a minute](dbsize-behind-a-balancer.md)
- [`DBSIZE` kept a client on a frozen node for a minute](dbsize-holds-client-on-frozen-node.md)
- [A dead cluster raises only warnings](dead-cluster-raises-no-critical-alert.md)
- [Dead connections were kept past a call's deadline](dead-connections-are-kept-past-the-deadline.md)
- [`CLUSTER NODES` called a dead node connected](dead-node-is-listed-as-connected.md)
- [A package never dialled its own node again while the others were frozen](dead-socket-beside-frozen-nodes.md)
- [A dead tunnel passed for an idle one](dead-tunnel-passes-for-idle.md)
- [After one client's crash a free lease was never granted again](dead-waiter-blocks-a-free-lease.md)
- [A declared id ran after `NOTAPPLIED`, across an upgrade](declared-id-runs-after-notapplied.md)
- [On full disks, a delete could stop its slot](delete-of-an-absent-key-stops-a-full-slot.md)
- [The agent ran a delete behind a read that a bar had stopped](delete-runs-behind-a-barred-read.md)
- [A pipelined delete ran behind a refusal that was on no list](delete-runs-behind-an-unlisted-refusal.md)
- [A shift's quota was granted twice beside a step of the clocks](deleted-count-starts-again.md)
- [A deleted data file went unnoticed](deleted-data-file-goes-unnoticed.md)
- [A deleted data file was not put back](deleted-data-file-is-not-put-back.md)
- [A narrow link was kept after its relay had been away](detour-is-not-resumed-after-its-relay-returns.md)
- [The dispatch recipe took the token nan](dispatch-takes-nan.md)
- [With the documented rights, a package could not `WATCH`](documented-rights-cannot-watch.md)
- [A doubt stopped a cluster in mid-upgrade, and no command freed it](doubt-wedges-an-unfinished-upgrade.md)
- [Pipelined random draws gave the same members](draws-repeat.md)
- [A reader's client became the writer at a failover](duplicate-changes-user-at-failover.md)
- [A copy of a client for another cluster wrote to the first](duplicate-writes-to-the-other-cluster.md)
- [In an outage each unsubscription took a timeout of its own](each-unsubscription-takes-a-timeout.md)
- [A node panics at every start, after transactions before a sweep](early-mark-stops-a-node-from-starting.md)
- [Status called an emptied node silent](emptied-node-is-called-silent.md)
- [Three pods that lost their volumes never found the other two](emptied-seeds-never-rejoin.md)
- [A node that returned to an emptied hash tag stalled](emptied-tag-stalls-a-returning-node.md)
- [An emptied `users.acl` locked every user out](emptied-users-file-locks-everyone-out.md)
- [A removal from an absent collection got OOM at a prefix's limit](empty-removal-gets-oom.md)
- [A block that had ended kept its lease for ever](ended-block-keeps-its-lease-for-ever.md)
- [Waits that had ended used up the watches](ended-waits-use-up-the-watches.md)
- [A write can end as UNKNOWN while the disks fill](errors-as-disks-fill.md)
- [Reports of errors and waits that did not show, or break no promise](errors-without-a-script.md)
- [An `EXPIRE` after a saved write was refused](expire-after-a-write-is-refused.md)
- [`EXPIRE ... GT` could shorten a key whose end was in dispute](expire-gt-shortens-a-disputed-key.md)
- [Expired counts filled the memory](expired-counts-fill-the-memory.md)
- [After `resume`, expired keys were served while a member was away](expired-key-served-after-resume.md)
- [After a power cut, expired keys were served while a member was away](expired-key-served-while-one-is-away.md)
- [Expiries and indexes pass a prefix's limit](expiries-pass-a-prefix-limit.md)
- [A plain expiry ended early by the drift of a clock](expiry-ends-early-by-drift.md)
- [A slow export lacked a refreshed session](export-drops-keys-that-are-kept-alive.md)
- [An export across releases failed at a failover](export-from-release-6-fails-at-a-failover.md)
- [An export from release 6 had both names of a renamed key](export-from-release-6-halves-a-transaction.md)
- [An export held a lease without its bound keys](export-holds-a-lease-without-its-keys.md)
- [An export held half a transaction](export-holds-half-a-transaction.md)
- [An export left out a half-restored collection](export-lacks-a-collection-being-overwritten.md)
- [An export lacked leases that were held throughout](export-lacks-a-held-lease.md)
- [An export lacked renamed keys, or had them twice](export-loses-a-renamed-key.md)
- [An export of a full node repeated a key](export-of-a-full-node-repeats-a-key.md)
- [An export of a pattern replaced a good backup with an empty one](export-of-a-pattern-is-empty.md)
- [An export from release 6 took over a minute for one key](export-of-release-6-crawls.md)
- [An export from release 6 lacked a lease that changed hands](export-of-release-6-drops-a-lease.md)
- [An export of a dead cluster failed after 90 s, and not 45](export-outstays-its-standstill.md)
- [An export held a state of a large collection that never was](export-tears-a-large-collection.md)
- [An extended promo admitted its riders again](extended-promo-admits-riders-again.md)
- [An extended shift's quota started again after the clocks stepped back](extended-quota-starts-again.md)
- [A failed `upgrade finish` wedged the way back](failed-finish-wedges-the-way-back.md)
- [A waiter whose join failed never got a place in the line](failed-join-gets-no-place.md)
- [A package could miss the one node that answers](failed-nodes-are-drawn-at-random.md)
- [After a failed WATCH, EXEC said that the key had changed](failed-watch-gives-nil.md)
- [After a failed write, a restore of any age was no sign](failed-write-excuses-any-restore.md)
- [A failed write left the sign of an old copy](failed-write-leaves-a-false-sign.md)
- [A failing handler runs less often than in Valkey](failing-handler-runs-less-often.md)
- [The alert on failing requests cannot fire at the default interval](failing-requests-alert-cannot-fire.md)
- [A failover over a narrow link does not end](failover-over-a-narrow-link-never-ends.md)
- [A sound disk loses its vote after two stalls, or by a wrong clock](false-sign-after-two-stalls.md)
- [A hot key behind narrow links is served unevenly again](fan-in-is-unsteady-again.md)
- [An expiry beyond 2^52 ms was cut down](far-expiry-is-cut-down.md)
- [A far waiter lost its turn](far-waiter-is-passed.md)
- [An error before a subscriber's close ended a stock ioredis program](farewell-error-crashes-ioredis.md)
- [One fast clock ended a quota's shift early](fast-clock-ends-a-shift-early.md)
- [A moment with one fast clock stayed in every deadline that was set then](fast-clock-stays-in-the-deadline.md)
- [Clocks that were fast shut out right ids (open)](fast-clocks-shut-out-right-ids.md)
- [A moment of fast clocks shut a count that had run for long](fast-moment-shuts-an-old-count.md)
- [Fields that were chosen to collide stopped all backups](fields-of-one-hash-stop-backups.md)
- [A fifth export made another fail](fifth-export-fails-another.md)
- [`upgrade finish` asks the node whose disk has stalled](finish-asks-the-stalled-node.md)
- [An upgrade finish beside a hung disk blocked removal and repair again](finish-beside-a-hung-disk-blocks-remove.md)
- [After `upgrade finish`, an original that had rebooted under release 3 counted again](finish-excuses-an-original.md)
- [`upgrade finish` refused what status had just advised](finish-goes-by-one-look.md)
- [An id ran twice, ran after `NOTAPPLIED`, or was denied although it ran](finished-id-runs-twice.md)
- [A test removed its markers while a node put them back](flaky-cleanup-of-markers.md)
- [A flipped bit on a peer link changed a value](flipped-peer-bit-is-served.md)
- [A flood by TCP held up other users for seconds](flood-by-tcp-holds-up-other-users.md)
- [A flood of datagrams cost a light client of the same user its leases](flood-costs-a-light-client-its-leases.md)
- [A flood of large writes passes a prefix's limit](flood-passes-a-prefix-limit.md)
- [A flood at a sound node's port made it give up its slots](flooded-node-benches-itself.md)
- [A flooded node thought itself idle](flooded-node-thinks-itself-idle.md)
- [Floors, first versions and cursors tell a user a little about others' keys](floors-and-cursors-tell-of-other-keys.md)
- [An emptied cluster's backups pushed out the last full one](flush-pushes-out-the-last-full-backup.md)
- [A flush ran again later, or after an error that meant never](flush-runs-again-later.md)
- [The error that ended a stock follower had no `ERR` before `CLUSTERDOWN`](follower-gets-a-bare-clusterdown.md)
- [A follower that hung up killed its node](follower-that-hangs-up-crashes-the-node.md)
- [A fork went ahead beside a hung credential provider](fork-passes-a-hung-provider.md)
- [A fork's wait for scouts swallowed a signal](fork-swallows-a-signal.md)
- [A forked child believed a lease that its parent had released](forked-child-believes-a-released-lease.md)
- [A forked child released its parent's lease](forked-child-releases-the-lease.md)
- [Slots of four members await the operator after a reboot beside an absence](four-members-await-the-operator.md)
- [Fresh seeds of the simulator failed](fresh-seeds-fail.md)
- [A full Btrfs stopped its node](full-btrfs-stops-the-nodes.md)
- [A full-disk test failed under the race detector](full-disk-test-under-the-race-detector.md)
- [Full disks forgot what a command had promised](full-disks-forget-strict.md)
- [A cluster whose disks were full could not grow](full-disks-never-grow.md)
- [A full disk refused `node remove --lost`](full-disks-refuse-lost.md)
- [No node could join disks at their brim](full-disks-refuse-new-nodes.md)
- [Lost nodes with full disks served a second history](full-lost-nodes-serve-stale.md)
- [A full marker directory stopped the start](full-marker-dir-stops-the-start.md)
- [A disk that was 40% full could not stand in for a dead node](full-member-cannot-stand-in.md)
- [At the memory limit, a replaced disk was not refilled whole](full-memory-leaves-replacement-short.md)
- [A full node ended a stock client's restored subscription, in silence](full-node-ends-a-restored-subscription.md)
- [Room was judged key by key, and by several measures](full-node-refuses-a-delete-of-several.md)
- [Full nodes cost new blocks their leases](full-nodes-cost-new-blocks-their-leases.md)
- [A full pool cost a lease beside a slot that was down](full-pool-costs-a-lease-beside-a-down-slot.md)
- [Renames closed the followers of a full prefix](full-prefix-ends-its-followers.md)
- [A full restore revived a ride](full-restore-revives-a-ride.md)
- [Values that would fill any uplink benched a sound node](full-uplink-benches-a-sound-node.md)
- [A full uplink is taken for a dead node, and a dead link blocks calls](full-uplink-blocks-or-misleads-the-client.md)
- [On a full XFS a clean stop left no proof of itself](full-xfs-clean-stop-leaves-no-proof.md)
- [A connection that began without a login never asked its provider again](gained-password-is-never-asked-for.md)
- [Garbage took a node past --max-memory while the collector was behind](garbage-outruns-the-collector.md)
- [A quota granted too much after a reset](give-back-after-a-reset-grants-too-much.md)
- [A late `GiveBack` refilled the shift after one that was ended early](give-back-after-an-early-end.md)
- [Waiters that gave up left the lease granted to nobody](go-acquire-abandons-its-grant.md)
- [Two holders of one lease, by the id of a failed `Acquire`](go-acquire-id-gives-a-released-lease.md)
- [A failed `Acquire` still took its lease](go-acquire-not-applied-takes-the-lease.md)
- [`Acquire` returned a lease that a rival held](go-acquire-returns-a-lost-lease.md)
- [A script or a scan overtook a Go batch's writes](go-batch-runs-a-read-only-script-too-early.md)
- [A call with a `RetryFor` of 1 s took 7 s](go-call-outlasts-retry-for.md)
- [The Go client cannot finish a slow upload](go-client-cannot-finish-a-slow-upload.md)
- [The Go client took `ERR CLUSTERDOWN` for a write's own failure](go-client-misreads-masked-refusals.md)
- [A Go `Commit` ran twice](go-commit-resolves-at-the-wrong-key.md)
- [`Eval` and `QuotaUntil` ignored options](go-eval-ignores-options.md)
- [The Go client's `Exec` outlasted `RetryFor`](go-exec-outlasts-retryfor.md)
- [No write of the Go client succeeded when replies took 2 s](go-fails-on-a-slow-network.md)
- [A lease that was too short for the network was renewed for ever, and given to nobody](go-tryacquire-never-returns.md)
- [Some unknown outcomes of the Go client had no id](go-update-has-no-id.md)
- [`Update` gave its value with another's version](go-update-pairs-a-value-with-anothers-version.md)
- [A value made by `Update` had the expiry of one that was deleted](go-update-revives-an-expiry.md)
- [A waiter that closed its client stayed in the line](go-waiter-leaves-its-ticket.md)
- [A Go watch tried every hidden address before the balancer](go-watch-behind-a-balancer-is-blind.md)
- [Watches ended at a node that had no room for them](go-watch-dies-at-a-full-node.md)
- [A Go Watch left its frozen node for the same node under another name](go-watch-meets-its-frozen-node-by-name.md)
- [A Go `Watch` went back to a frozen node that it had just left](go-watch-returns-to-a-frozen-node.md)
- [Short watches never left a cut-off node](go-watch-stays-on-cut-off-node.md)
- [A quiet Go client took restarted nodes for down, so its Watch went back to a frozen one](go-watch-takes-restarted-nodes-for-down.md)
- [A new `Watch` waited 5 s for a machine that was switched off](go-watch-waits-for-a-dead-machine.md)
- [Going back to release 4 erased a doubt](going-back-erases-a-doubt.md)
- [go-redis's `Channel` dropped a key's last state](goredis-channel-drops-a-last-state.md)
- [go-redis's `Channel` got an outdated warning](goredis-channel-repeats-a-stale-warning.md)
- [go-redis's `Channel` repeated one message for good](goredis-channel-repeats-one-message-for-good.md)
- [go-redis's `Channel` kept an old value in silence](goredis-channel-stale-in-silence.md)
- [One node's death closed the caller's own ids](goredis-closes-the-callers-ids.md)
- [A go-redis cluster pipeline put its context's error on writes that ran](goredis-cluster-deadline-hides-writes.md)
- [A cluster client swapped two writes of one key](goredis-cluster-reorders-once.md)
- [A copy of go-redis's options lost its TLS](goredis-copy-sends-the-password-in-the-clear.md)
- [A new go-redis client could fail its first command](goredis-dials-before-its-hook.md)
- [go-redis failed once replies took over a second](goredis-fails-on-a-slow-network.md)
- [A follower missed a deletion while its library connected anew](goredis-follower-misses-a-deletion.md)
- [One go-redis follower took another's keys](goredis-follower-takes-anothers-keys.md)
- [go-redis in full duplex repeated writes during a change of password](goredis-full-duplex-repeats-writes.md)
- [The go-redis package replayed a retired password for good](goredis-keeps-a-retired-password.md)
- [A lone `DBSIZE` of go-redis is zero](goredis-lone-dbsize-is-zero.md)
- [go-redis from options alone hid that an id may have run](goredis-options-hide-a-callers-id.md)
- [One refused pattern ended all of a package's subscriptions](goredis-refused-pattern-ends-all-subscriptions.md)
- [A refused `WATCH` aborted a later caller's transaction](goredis-refused-watch-aborts-others.md)
- [go-redis's renewals skipped the program's hooks](goredis-renewal-skips-the-hooks.md)
- [The go-redis package applied a pipeline's writes four times](goredis-repeats-a-pipelines-writes.md)
- [The go-redis package sent no `SUBSCRIBE` before the first read](goredis-subscribe-is-not-sent.md)
- [One time-out ended a large subscription of go-redis](goredis-subscriber-drops-its-keys.md)
- [A stuck go-redis subscriber kept 65,536 messages of any size](goredis-subscriber-hoards-messages.md)
- [go-redis could not wait with a short `ReadTimeout`](goredis-wait-outlasts-read-timeout.md)
- [Waiters took the connections that holders needed to renew](goredis-waiters-starve-the-holder.md)
- [A stock go-redis got `MOVED` as an error](goredis-without-redirects-gets-moved.md)
- [An owner never learns that a member has its trust back](grant-is-never-acknowledged.md)
- [A wait for a returning peer's word outlasted congestion by 16 s](greeting-outlasts-congestion.md)
- [A test of growth looked at the shares too soon](growth-test-looks-too-soon.md)
- [The chart's guard on pods goes stale after a reinstall](guard-goes-stale-after-a-reinstall.md)
- [The fault runs took a transaction's replies for the agent's wrong answers](guest-misreads-a-transaction.md)
- [A node of a large cluster never reached an owner whose corners were down](guide-is-never-tried.md)
- [A half-sent command got its client closed, which then repeated writes](half-sent-command-gets-its-client-closed.md)
- [Half-sent HTTP requests shut out the probes](half-sent-http-shuts-out-probes.md)
- [In mid-upgrade, an old node counted disks that `cp -a` had restored](half-upgraded-cluster-counts-restored-disks.md)
- [Hasty senders get nothing in time](hasty-senders-get-nothing-in-time.md)
- [A healed cluster refused a command, in four seeds](healed-seeds-are-refused.md)
- [A growth that was held back spoiled a repair](held-growth-spoils-a-repair.md)
- [A removal that was held back crept on](held-removal-creeps-on.md)
- [A herd on one large value was refused](herd-on-a-large-value-is-refused.md)
- [With one very high version, the newer backup still lowered tokens](high-version-makes-newer-backup-lower-tokens.md)
- [With versions above the clock's line, a later import could still lower tokens](high-versions-still-lower-tokens.md)
- [A higher rate did not shorten a user's debt](higher-rate-keeps-a-debt.md)
- [The highest --after made a cluster whose exports could not be imported](highest-after-spoils-the-next-backup.md)
- [A Python subscriber crashed with hiredis](hiredis-breaks-the-subscriber.md)
- [A hot document stalls a JavaScript client](hot-document-stalls-a-js-client.md)
- [A hot key benches its owners in turn](hot-key-benches-its-owners-in-turn.md)
- [A hot key's expiry slipped with every round](hot-key-expires-late.md)
- [A busy key stalled a JavaScript client](hot-key-stalls-a-js-client.md)
- [One busy register made the data file grow without end](hot-register-fills-the-disk.md)
- [One hung disk blocked `node remove` and all repair](hung-disk-blocks-remove-and-repair.md)
- [No alert named a disk that hung](hung-disk-fires-no-alert.md)
- [A newcomer with a hung disk held up the moves to every other node](hung-newcomer-holds-up-other-moves.md)
- [A hunt for flaky tests](hunt-for-flaky-tests.md)
- [A running node wrote its identity into whatever directory had its path](identity-written-to-another-directory.md)
- [After `upgrade finish`, an idle file's clean stop left no proof](idle-file-leaves-no-proof-after-the-finish.md)
- [An idle node took half as much CPU again](idle-node-wakes-the-monitor.md)
- [Idle waiters saturate the agent](idle-waiters-saturate-the-agent.md)
- [Many idle watches make a failover give errors on few cores](idle-watches-break-a-failover.md)
- [`import` could not run in the image](image-cannot-import.md)
- [An import beside a slow clock lowered tokens](import-beside-a-slow-clock-lowers-tokens.md)
- [An import bound one holder's keys to another's lease](import-binds-keys-to-anothers-lease.md)
- [An import of a prefix binds a key to another holder's lease](import-binds-to-a-lease-outside-its-prefix.md)
- [An import said "restored" of a key whose name had become a channel](import-counts-a-channel-as-restored.md)
- [An import counted its own registers as the cluster's](import-miscounts-kept.md)
- [After a step of the clocks, a restore stops a shift's quota](import-moves-a-quotas-end.md)
- [An import of some slots needs the others](import-of-slots-needs-other-slots.md)
- [An import made an ended lease's token valid again](import-revives-a-superseded-token.md)
- [An import upset the order of a waiting line](import-upsets-a-waiting-line.md)
- [An installed draft could count as lately stored](installed-draft-counts-as-stored.md)
- [After a signal's handler had raised in a call, later calls got the reply before their own](interrupted-call-shifts-replies.md)
- [An interrupted copy from Redis overwrote later writes](interrupted-copy-overwrites-later-writes.md)
- [With ioredis's `blockingTimeout`, a pop dropped its element](ioredis-blocking-timeout-drops-elements.md)
- [An ioredis `Cluster` never connected when replies took 0.4 s](ioredis-cluster-cannot-connect-when-slow.md)
- [With replies of 0.4 s, an ioredis `Cluster`'s `connect()` failed](ioredis-cluster-connect-rejects-when-slow.md)
- [An ioredis's transaction ran without its `WATCH`](ioredis-cluster-exec-loses-its-watch.md)
- [An ioredis `Cluster` ran `EXEC` without its `WATCH` while the old socket drained](ioredis-cluster-exec-unguarded.md)
- [An ioredis `Cluster` forgot its patterns](ioredis-cluster-forgets-its-subscriptions.md)
- [An ioredis `Cluster` ignored `commandTimeoutIncludesOfflineQueue`](ioredis-cluster-ignores-its-queue-timeout.md)
- [ioredis's `Cluster` lost its `WATCH` when the owner changed](ioredis-cluster-loses-its-watch.md)
- [ioredis's `Cluster` sent regrid's commands to any node](ioredis-cluster-reorders-reg.md)
- [An ioredis `Cluster` that started in an outage waited up to 29 s on a frozen node](ioredis-cluster-waits-on-frozen-node.md)
- [ioredis lost its sharded subscriptions for good](ioredis-drops-sharded-subscriptions.md)
- [An ioredis duplicate with `socketTimeout` counted twice](ioredis-duplicate-repeats-writes.md)
- [ioredis lists nothing while it reconnects](ioredis-lists-nothing-while-it-reconnects.md)
- [A `WATCH` under way as ioredis closed its socket lost all guards](ioredis-second-watch-drops-both.md)
- [A stock ioredis stays with one node](ioredis-stays-with-one-node.md)
- [A library connected anew, and `EXEC` ran unguarded](ioredis-subscriber-loses-its-watch.md)
- [An ioredis subscriber's writes were sent long after their deadline](ioredis-subscriber-sends-writes-past-their-deadline.md)
- [ioredis's `commandTimeout` failed writes that then took effect](ioredis-timeout-hides-a-write.md)
- [ioredis's transactions fail at a join](ioredis-transactions-fail-at-a-join.md)
- [A Java waiter left its lease behind when the agent died](java-waiter-leaves-its-grant-behind.md)
- [JavaScript's wait failed on a collection](javascript-wait-fails-on-a-collection.md)
- [A joining node refused ids in an upgrade](joiner-refuses-ids-in-an-upgrade.md)
- [A JavaScript follower was lost by a reconnect in an outage](js-follower-is-lost-by-a-reconnect-in-an-outage.md)
- [A JavaScript follower of a key and a prefix was never told](js-follower-with-a-key-is-never-told.md)
- [A JavaScript lease kept to a spare that had never connected](js-lease-keeps-to-a-dead-spare.md)
- [Spare clients cost a JavaScript process all its leases](js-lease-spares-lose-every-lease.md)
- [A JavaScript renewal joined the caller's transaction](js-renewal-joins-the-callers-transaction.md)
- [A JavaScript follower that connected anew missed keys or deletions](js-restored-follower-gets-no-listing.md)
- [node-redis's options went through JSON with their old socket settings](json-copy-has-old-socket-options.md)
- [`recover --torn keep` applied an old undo](kept-torn-copy-applies-an-old-undo.md)
- [A key outlives its `PTTL` after a rolling restart](key-outlives-its-pttl-after-a-rolling-restart.md)
- [A subscription to keyspace notifications never reported anything](keyspace-notifications-stay-silent.md)
- [A kill during a start cost the incarnation](kill-during-start-loses-the-vote.md)
- [A killed import held a team's room](killed-import-holds-a-teams-room.md)
- [Kubernetes took pods that a majority needed](kubernetes-takes-needed-pods.md)
- [A copy that was also changed passed for one that had only been moved](lacks-ignores-touched.md)
- [A member that is behind takes over, and copies the slot first](laggard-copies-the-slot-before-it-serves.md)
- [Several large collections in one step unseat their owner](large-collections-unseat-their-owner.md)
- [Our clients never followed a prefix that takes over 4 s to read](large-prefix-is-never-followed.md)
- [A pipeline of large reads takes over a second](large-reads-outlast-the-second.md)
- [Rewrites of 1 MiB values passed --max-memory](large-rewrites-pass-max-memory.md)
- [A node could not start on sectors of 16 KiB](large-sectors-stop-the-start.md)
- [A subscriber of over 1,023 keys was dead after a reconnection](large-subscriber-never-returns.md)
- [After a power cut with all members back, expired keys of a large hash tag were counted on](large-tag-outlives-expiry-with-all-back.md)
- [A very large slot stopped if its majority needed a member that was far behind](large-tag-stops-at-a-failover.md)
- [A large trim deposed one owner after another](large-trim-deposes-every-owner.md)
- [A large value holds up its slot](large-value-holds-up-its-slot.md)
- [A write of a large register waited for answers that had been dropped](large-write-awaits-dropped-answers.md)
- [A large write of small words never arrived](large-write-of-small-words-never-arrives.md)
- [A large write waited for a frozen node](large-write-waits-for-a-frozen-node.md)
- [A write of the largest size was "malformed" except at its owner](largest-transaction-malformed.md)
- [A call that was under way started a shift again that had been ended early](late-call-restarts-an-ended-shift.md)
- [A late or repeated `GiveBack` let a period pass its limit](late-give-back-refills-the-next-period.md)
- [A late `init` revived lost slots as empty](late-init-revives-lost-slots-as-empty.md)
- [A late minority gave the sound majority errors](late-minority-fails-the-majority.md)
- [A watch that was parked late ended late](late-parked-watch-ends-late.md)
- [Replies were late in pipelines, and refusals slow](late-replies-in-pipelines.md)
- [Leads from the testers of the fixes to takeovers, room and clients](leads-from-testers-of-fixes.md)
- [A script's `LEASE.CHECK` without a token guarded nothing](lease-check-without-a-token-guards-nothing.md)
- [A pause made leases late by its length](lease-late-after-a-pause.md)
- [After a power cut, leases were late by the idle time before it](lease-late-by-idle-time.md)
- [A lease is late by the outage of the members that hold it](lease-late-without-all-rebooting.md)
- [A lease looked held after its machine was suspended](lease-outlives-a-suspend.md)
- [Python's leases used connections that were not theirs](lease-thread-shares-a-single-connection.md)
- [An interrupted install's job founds the next one's nodes](leftover-job-founds-unasked.md)
- [The loan of room to the identity file had no test](lend-has-no-test.md)
- [A delete without an id was refused for want of room](lent-id-refuses-a-delete.md)
- [Lettuce confirmed writes that were only queued, and timed a transaction's steps](lettuce-leaves-a-multi-open.md)
- [The jar's Lettuce gave a blocking pop up, and the agent then popped for nobody](lettuce-pop-outlives-its-caller.md)
- [Lettuce doubled a write with the manual's setting](lettuce-replays-through-its-filter.md)
- [Lettuce and Redisson went on with a transaction on their next connection](lettuce-tears-transactions.md)
- [A test of the benchmark's checker depended on which rule spoke first](lie-is-caught-by-another-rule.md)
- [Light clients are not spared while memory grows fast](light-clients-while-memory-grows.md)
- [A step that met a limit failed alone](limit-leaves-half-a-transaction.md)
- [A subscriber without the right to `EXISTS` stayed on a cut-off node](listener-stays-on-cut-off-node.md)
- [A script that had been loaded was unknown at other nodes](loaded-script-is-unknown-elsewhere.md)
- [A client without a password stayed at a stranger that wanted one](locked-stranger-gets-keys.md)
- [A certificate of over 16 KiB cut all peer links](long-certificate-splits-the-cluster.md)
- [A long pipeline hangs its writer](long-pipeline-hangs-its-writer.md)
- [A long script lost its own write to an expiry that it had set](long-script-outlives-its-expiry.md)
- [A paused script raced with its caller](long-script-races-with-its-caller.md)
- [A long script read and committed a key that was past its deadline](long-script-reads-an-overdue-key.md)
- [A long script with writes never ends](long-script-with-writes-never-ends.md)
- [A test wrote to a connection that it wanted closed](long-tls-record-test.md)
- [After a path had grown longer, no slot was handed over it](longer-path-is-backlogged-for-good.md)
- [A transaction of 1,000 steps failed if its first key was read-only](longest-transaction-fails-with-a-read-only-key.md)
- [Fault tests that had been loosened](loosened-tests.md)
- [A link that lost packets was kept, though others could relay](lossy-link-fails-requests.md)
- [An owner that lost packets at random kept its slots for over 2 s](lossy-owner-keeps-its-slots.md)
- [A member at its brim could not undo a lost delete](lost-delete-stays-at-the-brim.md)
- [A busy connection that lost an unused right got NOAUTH for 20 s](lost-right-refuses-for-20-seconds.md)
- [`node remove NAME --lost` gave up the name's new disk too](lost-takes-the-new-disk-too.md)
- [A lower rate shuts a user out](lower-rate-shuts-a-user-out.md)
- [A node stayed over its budget after its cgroup's limit fell](lowered-cgroup-limit-is-passed.md)
- [Lua differs from Valkey in last digits](lua-differs-in-last-digits.md)
- [Catch-ups never got their assured share](lulls-starve-catch-ups.md)
- [A command on keys of several slots runs twice](many-keys-command-runs-twice.md)
- [A command with more keys than its user's rate never ended](many-keys-never-fit-a-rate.md)
- [Many new subscribers stalled a node](many-subscribers-at-once-stall-a-node.md)
- [Tenures can take a small node past its budget](many-tenures-pass-max-memory.md)
- [A member that ran on, but missed the `SET`, leaves written keys overdue](member-that-missed-the-set-leaves-keys-overdue.md)
- [The budget ignored `memory.high`, and any change of the cgroup](memory-high-is-ignored.md)
- [A node whose uplink had once been narrow never got its slots back](mended-uplink-never-gets-its-slots.md)
- [Messages of different channels change places](messages-of-two-channels-change-places.md)
- [Three outputs misled a newcomer](misleading-advice.md)
- [A node that had missed a change of authority was "down", and no log said why](missed-authority-is-not-logged.md)
- [A test whose tool was missing passed in CI (K94)](missing-tool-skips-in-ci.md)
- [Long pipelines of writes and large reads got their readers closed](mixed-pipelines-get-readers-closed.md)
- [More hidden old disks than promised lose writes](more-old-disks-than-promised.md)
- [A restart at a new address dropped fresh receipts](moved-node-drops-receipts.md)
- [Moves outlived the room that was found for them](moves-outlive-their-room.md)
- [A subscriber that knew its node by a name was slow to leave it](named-home-slows-leaving-a-frozen-node.md)
- [An ioredis that gives no name loses its `WATCH`](nameless-ioredis-loses-its-watch.md)
- [A node behind a narrow link never caught up](narrow-link-never-catches-up.md)
- [A catch-up of large values over a narrow link did not end](narrow-link-stops-the-cluster.md)
- [A narrow link uses up the retry window](narrow-link-uses-up-the-window.md)
- [One reboot beside a member with a narrow link made leases late](narrow-member-makes-leases-late.md)
- [The simulator demanded progress while a narrow route was still in force](narrow-route-outlasts-the-healing.md)
- [A node with a narrow uplink kept some slots, and others' clients got errors](narrow-uplink-keeps-its-slots.md)
- [A near waiter that died held its line for 1.7 s](near-dead-waiter-holds-the-line.md)
- [With one node down, a forwarder never reached an owner](nested-guide-hides-an-owner.md)
- [New followers failed others' scripts](new-followers-fail-others-scripts.md)
- [New followers still fail scripts](new-followers-still-fail-scripts.md)
- [A new owner failed a short script for its time limit](new-owner-fails-a-short-script.md)
- [A new rule in `users.acl` ends the way back](new-rule-ends-the-way-back.md)
- [The newer of two backups lowered tokens, and so did a quick second restore](newer-backup-lowers-tokens.md)
- [A ninth held change let the first one's slots move](ninth-hold-ends-the-first.md)
- [No alert fired if scheduled backups never started](no-alert-when-backups-never-start.md)
- [Release 6's import stopped half-way in mid-upgrade](no-import-in-mid-upgrade.md)
- [A node that is behind for lack of memory is ready](node-behind-for-memory-is-ready.md)
- [A node dropped the replies of pops that had run](node-drops-what-a-pop-has-taken.md)
- [A `WATCH` that node-redis had dropped aborted the next transaction](node-redis-dropped-watch-aborts-the-next.md)
- [node-redis lost or kept a listener](node-redis-loses-a-listener.md)
- [node-redis ran `EXEC` without its `WATCH` on a new socket](node-redis-reconnects-without-its-guard.md)
- [`rejectInFlight` passed for single calls](node-redis-rejects-in-flight-per-call.md)
- [A node whose binary was deleted cannot start anew](node-without-its-binary-cannot-start-anew.md)
- [Sound transactions were refused for the node's own work](nodes-own-work-aborts-a-transaction.md)
- [A note of absence outlasted the return](note-outlasts-the-return.md)
- [An odd argument undid a whole transaction](odd-arguments-undo-a-transaction.md)
- [After an upgrade, a release overtook the write that it guards](old-catalog-lets-a-release-overtake.md)
- [The old fence rose over ids from after the upgrade](old-fence-rises-past-the-finish.md)
- [During an upgrade, forwarders of release 4 lost a guard of their order](old-forwarders-lose-their-guard.md)
- [A plain `resume` through a node of release 4 counted a disk in doubt](old-node-counts-a-disk-in-doubt.md)
- [During an upgrade, a node of release 4 counts a superseded original](old-node-counts-a-superseded-original.md)
- [A node that returns on the previous release defeats `resume`, repairs and removals](old-node-defeats-resume.md)
- [A node of release 4 named an upgraded original too soon](old-node-names-an-original-too-soon.md)
- [Under `--automatic on`, a node of release 4 counted an upgraded original](old-node-resumes-by-itself-with-an-original.md)
- [A node that returned on release 5 spoiled exports](old-node-spoils-exports.md)
- [Nodes of an earlier release counted upgraded originals unasked](old-nodes-count-several-originals.md)
- [An old owner said `TRYAGAIN` to what needs the upgrade's finish](old-owner-says-tryagain.md)
- [Status said that a node of an older release would join by itself](old-release-waits-to-join-for-ever.md)
- [Old secrets of tickets come back with the credentials](old-ticket-secrets-come-back.md)
- [A login by `OnConnect` cost a write at each change of password](onconnect-login-gets-unknown.md)
- [One broken link at the steward stops all repair](one-broken-link-stops-all-repair.md)
- [One fast machine, with a node down, closed whole slots to ids](one-fast-machine-closes-slots.md)
- [With one disk full, a dead node's replacement could not join](one-full-disk-blocks-replacement.md)
- [One node's death, or one dead channel, cuts off the agent's other subscribers](one-kill-cuts-off-many-channels.md)
- [A snapshot from when a slot had one member served alone](one-member-snapshot-forks.md)
- [One narrow link between two nodes was kept, though a third could relay](one-narrow-link-is-not-avoided.md)
- [One `SCAN` ran for half a minute](one-scan-runs-for-half-a-minute.md)
- [One slow clock, with a node down, made `EXAT` an hour late](one-slow-clock-prolongs-exat.md)
- [One user's TLS buffers take all the memory for connections](one-user-still-takes-all-connections.md)
- [One user could take all connections, watches, prefixes and scripts](one-user-takes-what-is-shared.md)
- [One watched key shut its user out of a prefix](one-watched-key-shuts-out-a-prefix.md)
- [A newcomer refused the slots that were to be its alone](only-future-member-refuses.md)
- [Open transactions passed --max-memory](open-transactions-pass-max-memory.md)
- [An operator empties a disk that is needed](operator-empties-a-needed-disk.md)
- [JavaScript options that were wrapped again lost their address map](options-wrapped-again-lose-their-map.md)
- [An original that rebooted just after it had replaced its copy lost its vote](original-reboots-below-a-note.md)
- [Some counts still start again after the clocks step back](other-counts-start-again.md)
- [An id ran twice in its other spelling](other-spelling-runs-an-id-twice.md)
- [An outage hid a read, and the delete behind it had run](outage-hides-a-saved-read.md)
- [An outage shortens the retry window beside a fast client](outage-shortens-the-window-beside-a-fast-client.md)
- [`isUnknown` denied a transaction that had run](outcomes-denies-a-transaction-that-ran.md)
- [A removal that clients outgrew waited without a reason](outgrown-removal-waits-in-silence.md)
- [One overdue key failed MSET, FLUSHALL and its prefix's followers](overdue-key-blocks-others.md)
- [An overdue key ends its prefix's followers](overdue-key-ends-its-prefixs-followers.md)
- [One overdue key stops an import](overdue-key-stops-an-import.md)
- [A replaced disk could not join a slot beside a member without room](overfull-member-beside-an-empty-disk.md)
- [A refused or interrupted import ruined a large collection](overwrite-at-a-limit-ruins-a-collection.md)
- [An import during an upgrade repeated a version](overwrite-before-the-finish-repeats-a-version.md)
- [An import's collections filled each other's room](overwrites-fill-each-others-room.md)
- [A copy from just before a crash, written over the file, showed nothing](overwritten-data-file-hides.md)
- [Our own client could not empty a full node](own-client-cannot-delete-when-full.md)
- [An `UNKNOWN` error named another id than the caller's](own-id-comes-back-altered.md)
- [`ONCE id EVALSHA` went without its source](own-id-evalsha-loses-its-script.md)
- [A library's own error hid that the caller's id may have run](own-id-gets-a-connection-error.md)
- [An asyncio cluster pipeline called a write refused that had run under the caller's id](own-id-in-asyncio-cluster-pipeline-is-refused.md)
- [The packages called a write refused that had run under the caller's own id](own-id-is-called-refused.md)
- [A login by `OnConnect` fails after a change of password](own-login-fails-after-a-rotation.md)
- [One wrong clock was not outvoted once another node had gone](own-wrong-clock-forgets-an-absent-vote.md)
- [A reused id got the other command's reply](package-confirms-a-reused-id.md)
- [At a user's rate, a pipeline deleted items that it failed to read](package-deletes-unread-at-a-rate.md)
- [A package gave up on a pipeline whose replies kept coming](package-gives-up-on-a-pipeline-that-progresses.md)
- [The package took node-redis 4, and added no ids](package-ignores-node-redis-4.md)
- [A pipelined read got `OOM` through the packages](package-read-gets-oom.md)
- [Reads between deletes failed at a limit](package-read-is-overtaken-at-a-limit.md)
- [On full disks, a pipeline deleted items that it failed to read](package-read-is-overtaken-on-a-full-disk.md)
- [A pipelined read saw the write behind it](package-read-sees-a-later-write.md)
- [A pipelined read saw a later write of two keys](package-read-sees-a-stopped-write.md)
- [A pipelined `LPOS` met the limit of a transaction](package-read-takes-too-many-steps.md)
- [Reads before a write were stored as receipts](package-reads-fill-the-receipts.md)
- [The longest command was refused through a package](package-refuses-the-longest-command.md)
- [A package did not leave a node at `--max-clients`](package-stays-on-a-full-node.md)
- [Subscribers of Python and JavaScript missed messages in silence](package-subscribers-miss-messages.md)
- [The packages needed the right to `EVAL` for `EVALSHA`](package-turns-evalsha-into-noperm.md)
- [Upgrading a package left the old code](package-upgrade-leaves-the-old-code.md)
- [Python and JavaScript ran a transaction in pieces, or behind a refusal](packages-commit-after-a-refusal.md)
- [The packages ended a subscription that began in an outage](packages-end-subscriptions-in-an-outage.md)
- [The packages kept the id of a refused write](packages-keep-a-refused-id.md)
- [Python and JavaScript lost a cluster that changed its addresses](packages-lose-a-cluster-that-changes-addresses.md)
- [The packages refused `ACL WHOAMI` and `WATCH k k`](packages-refuse-plain-commands.md)
- [Pages of the manual disagreed](pages-that-disagree.md)
- [Rewriting one large hash tag on a tight disk failed writes](pass-over-a-large-tag-fails-writes.md)
- [A lease's waiter that had been passed once could starve](passed-waiter-starves.md)
- [A valid password was logged as a user's name](password-as-user-name-is-logged.md)
- [The peak collapses at 600,000 a second on three cores a node](peak-collapses-on-three-cores.md)
- [Slots that need a permit wait while any node is down](permit-waits-for-every-node.md)
- [The PHP example took a failed redial for a node's answer](php-example-fails-at-a-kill.md)
- [phpredis took errors for answers, and one call's reply for the next one's](phpredis-misreads-errors.md)
- [A part of the JavaScript options made a stock client in silence](picked-options-lose-the-package.md)
- [A package's `PING` ended a listing that never began](ping-ends-a-listing-that-never-began.md)
- [A `PING` stalls a large subscriber of the agent](ping-stalls-a-large-subscriber.md)
- [A pipeline deleted a list that was too large to read](pipeline-deletes-what-was-too-large-to-read.md)
- [A pipeline's replies outlast the timeout that the manual advises](pipeline-outlasts-the-manuals-timeout.md)
- [A read of a bound key passed its lease's release](pipeline-passes-a-leases-end.md)
- [A redis-py pipeline with a registered script got `NOSCRIPT` when its node stopped](pipelined-script-fails-at-failover.md)
- [A subscriber that polled every 5 s or more never left a dead node](polling-subscriber-never-leaves-a-dead-node.md)
- [A node with no route to its own address served no datagrams](port-closes-without-a-route-to-itself.md)
- [After a power cut during a refill, slots wait for the old disk](power-cut-during-a-refill-waits.md)
- [A prefix's backup loses its bound keys](prefix-backup-loses-its-bound-keys.md)
- [A prefix meant less to a backup than to rights and limits](prefix-export-lacks-its-lines.md)
- [A user with rights by prefix waited in no order](prefix-user-loses-the-line.md)
- [A call whose context had ended blamed the clocks](probe-blames-the-clocks.md)
- [After a short pause, Go clients keep a shared link full for good](probes-keep-a-shared-link-full.md)
- [JavaScript left a promised channel in silence](promised-channel-is-left-in-silence.md)
- [Python's lease blocks used up the process's files](python-blocks-use-up-the-files.md)
- [redis-py's cluster clients stopped renewing a lease after a short outage](python-cluster-stops-renewing.md)
- [Hundreds of Python waiters in one process were served out of order](python-crowd-loses-its-order.md)
- [Python lost leases in a failover with TLS](python-leases-are-lost-in-a-failover-with-tls.md)
- [Python loses an alarm's error in a finalizer (open)](python-loses-an-alarm.md)
- [A Python pipeline that could not connect ignored `raise_on_error`](python-pipeline-ignores-raise-on-error.md)
- [A stock Python cluster client renewed at a dead node](python-stock-cluster-renews-at-a-dead-node.md)
- [Python's wait lost a login that the program had made](python-wait-loses-its-login.md)
- [A backup of an idle node passed for sound, if the power failed right after the next write](quiet-backup-of-any-age-is-only-a-doubt.md)
- [A newer client's repeat of a booking got `IDREUSED`](quota-denies-a-booking-after-a-deploy.md)
- [A quota overwrote a key beside it](quota-overwrites-its-neighbour.md)
- [The manual's quota and the Go client's did not see each other](quota-recipe-disagrees-with-the-go-client.md)
- [A shift's quota started again after the clocks stepped back](quota-starts-again-within-its-shift.md)
- [On release 5, a quota never booked under the caller's id](quota-with-an-id-never-books-on-release-5.md)
- [A rate missed transactions' steps, and scans](rate-misses-transactions-and-scans.md)
- [A first key that the user may only read gave `NOPERM`](read-only-first-key-fails-a-transaction.md)
- [A transaction with a read-only first key got `UNKNOWN` after a restart](read-only-first-key-fails-after-a-restart.md)
- [The agent replaced a read-only script's own error](read-only-script-loses-its-error.md)
- [The readers of a bound key end a working holder's lease](readers-end-a-working-holders-lease.md)
- [The readers of a bound key ended its lease](readers-of-a-bound-key-end-its-lease.md)
- [A pipeline's receipts fill its team's prefix](reading-pipeline-fills-its-prefix.md)
- [Reads in a failover filled the memory for good](reads-in-a-failover-fill-the-memory-for-good.md)
- [`/readyz` forgot the old disk's slots](readyz-forgets-the-old-disks-slots.md)
- [A reboot amid the repair of two absent nodes stopped some slots](reboot-amid-the-repair-of-an-absence.md)
- [A node's return from a reboot stops a serving cluster, if another has a narrow link](reboot-beside-a-narrow-member-stops-all-slots.md)
- [A reboot beside two hung disks stopped every slot, and status said to do nothing](reboot-beside-two-hung-disks.md)
- [A reboot that undid most of a step ended keys early](reboot-undoes-most-of-a-step.md)
- [An original that had rebooted counted again after its clone had replaced it](rebooted-original-of-a-clone-counts.md)
- [Under a light load, a failover beside a narrow member never ends](reboots-beside-a-narrow-member-never-end.md)
- [Old and new recipes side by side counted twice](recipes-old-and-new-admit-twice.md)
- [`recover` at an old node ignores torn copies](recover-at-an-old-node-ignores-torn.md)
- [`recover` filled the nodes that were left](recover-fills-the-survivors.md)
- [Recover went on from a disk in doubt, and said that it had recovered nothing](recover-hides-a-disk-in-doubt.md)
- [Recover left the slots that it founded on a newcomer without an owner](recover-leaves-a-newcomers-slots-ownerless.md)
- [`recover` leaves keys in a slot that "starts empty"](recover-leaves-keys-in-an-empty-slot.md)
- [`recover` could lower the map's format](recover-lowers-the-maps-format.md)
- [`recover` started slots on a lost node](recover-refounds-slots-on-a-lost-node.md)
- [`recover` serves half-done transactions](recover-shows-half-a-transaction.md)
- [The new `Redeem` got `IDREUSED` for the old one's id](redeem-denies-its-id-after-a-deploy.md)
- [`Redeem` failed under the caller's id for a team's user](redeem-with-an-id-fails-for-a-teams-user.md)
- [redis-py lost its `WATCH` when another thread closed the pool](redis-py-close-drops-a-watch.md)
- [redis-py's cluster clients could not `WATCH`](redis-py-cluster-cannot-watch.md)
- [A step of a failed Redisson batch ran in another's transaction](redisson-batch-joins-another.md)
- [At an agent that was full, Redisson renewed no lock](redisson-renews-nothing-at-a-full-agent.md)
- [Redisson stopped renewing sound locks](redisson-stops-renewing-its-locks.md)
- [Redisson's own timers made up results and sent writes twice](redisson-times-and-resends-by-itself.md)
- [A waiter at Redisson's semaphore slept for ever after a restart of its agent](redisson-waiter-misses-its-message.md)
- [A refill stops a slot with one node down](refill-stops-a-slot-with-one-node-down.md)
- [A refilled key took more memory than its original](refill-takes-more-memory.md)
- [A refilled disk lost its new grants at the next start](refilled-disk-keeps-its-sign.md)
- [A refusal aborted the transaction of a later `WATCH`](refusal-dooms-a-later-watch.md)
- [After a refusal, a transaction ran unguarded or in pieces](refusal-leaves-a-transaction-unguarded.md)
- [A bare TRYAGAIN made stock clients repeat a pipeline](refusal-makes-stock-clients-repeat.md)
- [A refusal parted ioredis from its `WATCH`](refusal-parts-ioredis-from-its-watch.md)
- [Three refusals passed as ordinary errors, and two doomed no `WATCH`](refusals-pass-as-ordinary.md)
- [A refused `Assign` brought a deleted ride back](refused-assign-revives-a-ride.md)
- [A write that an earlier release refused could still run](refused-by-an-earlier-release.md)
- [A key that was down cost a JavaScript holder its lease](refused-key-costs-a-js-holder-its-lease.md)
- [The steps of a refused MULTI ran](refused-multi-runs-its-steps.md)
- [A refused rival made a lease late by an outage, though one member had never rebooted](refused-rival-makes-a-lease-late.md)
- [A script was stored though its user could not run it](refused-script-is-stored.md)
- [A refused script ran, and the next command got its reply](refused-script-runs-in-anothers-place.md)
- [One refused script took 200 MiB, and unseated its owner](refused-script-takes-200-mib-and-unseats-owners.md)
- [A refused `WATCH` aborts the next transaction on a pooled connection](refused-watch-aborts-the-next-caller.md)
- [A refused WATCH aborted the next transaction in node-redis's pool](refused-watch-stays-in-node-redis-pool.md)
- [`registers` overtook ioredis's auto-pipeline](registers-overtake-auto-pipelining.md)
- [With ERR before every refusal, released clients denied writes that ran](released-clients-deny-a-write-that-ran.md)
- [Release 5's packages followed a prefix, and got nothing](released-package-follows-a-prefix-in-silence.md)
- [With a released package, `MGET` overtook a write](released-packages-reorder-many-keys.md)
- [Relief hands slots round and round](relief-hands-slots-round-and-round.md)
- [A removal asked a node that had missed the finish](removal-asks-the-old-node.md)
- [`node remove` took an old map for the end of a removal](remove-trusts-an-old-map.md)
- [A removed password still logged in at the agent](removed-password-still-logs-in.md)
- [The Go client and the agent panic when a user is removed while a node stalls](removed-user-crashes-the-client.md)
- [A half-restored collection ruined the key that it was copied to](rename-of-a-half-restored-collection.md)
- [RENAME and COPY worked the expiry out anew](rename-under-stepped-clocks-ends-a-key.md)
- [Renames ended the followers of a full prefix](renames-end-a-full-prefixs-followers.md)
- [`creds --renew` as root made `node.key` root's](renew-as-root-takes-the-key.md)
- [`creds --renew` failed while `ca.pem` had two authorities](renew-fails-with-two-authorities.md)
- [One team's renewals took the room for another's receipts](renewals-take-anothers-room.md)
- [A child that was forked while a lease's thread dialled could hang for good](renewer-hangs-a-forked-child.md)
- [A repeat with its options in another order got `IDREUSED`](reordered-options-get-idreused.md)
- [During an upgrade, a transaction that had run got `IDREUSED`](repeat-of-a-new-step-looks-reused.md)
- [The repeat of an `EVALSHA` got `NOSCRIPT`](repeat-of-evalsha-gets-noscript.md)
- [A repeated `PSUBSCRIBE` hides a deletion](repeated-psubscribe-hides-a-deletion.md)
- [A repeated PXAT stored its deadline a millisecond late](repeated-pxat-moves-the-deadline.md)
- [A repeated `recover` denied the loss](repeated-recover-denies-the-loss.md)
- [A repeat of a watched transaction got `IDREUSED`](repeated-watched-transaction-gets-idreused.md)
- [`import --replace` deleted live bound keys that the backup had](replace-deletes-a-bound-key-that-it-has.md)
- [`import --replace` deleted keys that the exporting user could not read](replace-deletes-unreadable-keys.md)
- [An import does not fit its own prefix](replace-does-not-fit-its-own-prefix.md)
- [`import --from --replace` kept old values of keys that expired meanwhile](replace-keeps-vanished-keys.md)
- [A subscriber that ioredis had given up told old states](replaced-subscriber-tells-old-states.md)
- [A resent read falls behind its pipeline's release](resent-read-falls-behind-a-release.md)
- [A read that was sent again saw its connection's later write](resent-read-sees-a-later-write.md)
- [`REG.RESOLVE` denied a write that ran](resolve-denies-a-write-that-ran.md)
- [REG.RESOLVE denied a write that an import held](resolve-denies-an-imported-write.md)
- [`REG.RESOLVE` could not settle a write on a full node](resolve-refused-when-full.md)
- [`REG.RESOLVE` showed another team's reply](resolve-shows-another-teams-reply.md)
- [An id ran after `REG.RESOLVE` had said `NOTAPPLIED`](resolved-id-runs.md)
- [A repeat with an option in another case got `IDREUSED`](respelt-option-gets-idreused.md)
- [A remote node kept its slots once a neighbour had no direct link to it](restart-beside-a-remote-node.md)
- [A restart beside full disks stopped slots](restart-beside-full-disks-stops-slots.md)
- [A restart beside hung disks ended the notes of absence](restart-beside-hung-disks-ends-the-note.md)
- [A restart forgets an absence](restart-forgets-an-absence.md)
- [A leaving node's restart filled the others](restart-releases-a-held-removal.md)
- [Restarts at the disks' brim stalled a slot](restarts-at-the-brim-stall.md)
- [A restored lease brought back keys that had ended with it](restore-revives-a-bound-key.md)
- [A restore dropped channels and teams' limits in silence](restore-turns-channels-into-keys.md)
- [Members that were all restored by `cp -a` served the backup](restored-in-place-everywhere.md)
- [Restoring one team let a promo for 100 admit 150](restored-team-oversells.md)
- [Subscribing again wedged a prefix](resubscribing-wedges-a-prefix.md)
- [`resume` asks the node that was left behind](resume-asks-the-old-node.md)
- [`resume` failed just after a power cut](resume-fails-while-the-map-changes.md)
- [`resume` left a sound majority down](resume-leaves-a-sound-majority-down.md)
- [`resume` left a few slots down](resume-leaves-slots-down.md)
- [`resume --accept-data-loss` did not list the slots that may lack writes](resume-lists-no-slots.md)
- [Before the finish, most slots never resumed after a power cut](resume-stalls-before-finish.md)
- [`resume` through a node of release 3 did nothing, and did not say why](resume-through-release-3-names-no-upgraded-node.md)
- [A `resume` that came too early did nothing](resume-too-early.md)
- [`resume` is blocked by an emptied directory](resume-waits-for-an-emptied-directory.md)
- [A copy that went on by `resume` left its original a vote](resumed-copy-leaves-its-original-a-vote.md)
- [A retried write passed a later one](retried-write-passes-a-later-one.md)
- [A caller that waited for `PTTL` found the key still there](retry-after-comes-too-soon.md)
- [redis-py's retry settings sent a write again under a new id](retry-on-error-doubles-a-write.md)
- [A returned node gets no share while a growth is held](returned-node-gets-no-share-in-a-held-growth.md)
- [A returning disk could still fill for good](returning-disk-still-wedges.md)
- [A returning node never had room for a rewritten collection](returning-node-never-fits-a-collection.md)
- [A small disk that returned under a load wedged a slot](returning-small-disk-wedges-a-slot.md)
- [A virtual machine that was reverted with its memory lost writes](reverted-with-memory.md)
- [A rival that is refused before a power cut makes a lease late, though one member never rebooted](rival-before-the-cut-makes-a-lease-late.md)
- [Scripts that may use undeclared keys stall a shared connection](roaming-scripts-stall-a-shared-connection.md)
- [The rollout takes a pod that the majority needs, beside a full disk](rollout-takes-the-pod-beside-a-full-disk.md)
- [A Kubernetes rollout took a pod that the majority needed](rollout-takes-the-third-pod.md)
- [The roster recipe could not list 30,000 members](roster-cannot-list-a-citys-drivers.md)
- [A redis-rb 5 client that connected in an outage never logged in](ruby-5-stays-logged-out.md)
- [redis-rb sent a blocking move twice](ruby-resends-a-blocking-move.md)
- [A scan could not pass members of one hash](scan-cannot-pass-members-of-one-hash.md)
- [A scan's cursor confirmed guesses of hidden names](scan-cursor-confirms-hidden-names.md)
- [A scan of one old node is empty](scan-of-one-node-is-empty-in-an-upgrade.md)
- [`SCAN` left out a key that a read then found](scan-omits-a-key-that-a-read-finds.md)
- [In the packages, a command without keys overtook a write](scan-overtakes-a-write.md)
- [The schedule took backups of a part for whole ones](schedule-counts-a-part-for-the-whole.md)
- [A child that was forked beside a scout could hang for good](scout-hangs-a-forked-child.md)
- [A script's own error was retried as a refusal](script-error-is-retried.md)
- [A script's error made redis-py run a pipeline four times](script-error-passes-for-a-lost-connection.md)
- [Four errors of scripts undid a transaction, which they do not in Redis](script-errors-undo-a-transaction.md)
- [A script is refused a key of its own hash tag](script-is-refused-a-key-of-its-tag.md)
- [One numeral let a script stall the cluster](script-numeral-stalls-the-cluster.md)
- [Some work in a script cost too few steps](script-work-is-undercharged.md)
- [A script's own error, or `NOSCRIPT`, barred keys and aborted transactions](scripts-own-error-counts-as-a-refusal.md)
- [Scripts rounded the tokens that an import gives from October 2027](scripts-round-imported-tokens.md)
- [Versions repeated after a second import](second-import-lets-versions-repeat.md)
- [A second listener of node-redis gets no listing](second-listener-gets-no-listing.md)
- [A second gap in the schedule deleted the only backup from before a loss](second-missed-backup-deletes-the-sound-one.md)
- [A second restore of one backup repeated fencing tokens](second-restore-repeats-tokens.md)
- [A delete ran behind a transaction that the agent had refused itself](sessions-own-refusal-bars-nothing.md)
- [After a power cut, keys were refused as overdue though every member had been back](settled-expiry-is-disputed-again.md)
- [Starved nodes that rebooted beside a frozen member served keys seconds past their end](sharded-reboots-serve-expired-keys.md)
- [At a prefix's limit, a shared client refused the pops that would give room](shared-client-refuses-a-full-queues-pops.md)
- [After one failure, a shared client refused a key's writes for seconds](shared-client-refuses-a-key-for-seconds.md)
- [Short commands that make large values take a node past --max-memory](short-commands-pass-max-memory.md)
- [An export from release 6 had a short lease without its keys](short-lease-of-release-6-lacks-its-keys.md)
- [A short path was paced for good after a new link](short-path-is-paced-after-a-new-link.md)
- [A renewal that seemed to add nothing could end early](short-renewal-ends-early.md)
- [One dead node cut a node of the grid's short row off from a slot](short-row-has-one-corner.md)
- [Short writes that make large values overran small disks](short-writes-overrun-small-disks.md)
- [Status counts a node that the finish has shut out as up](shut-out-node-counts-as-up.md)
- [A stopping node cut a pipeline, and its writes ran twice](sigterm-cuts-a-long-pipeline.md)
- [Half a TLS record passed for the end of a pipeline](sigterm-cuts-a-tls-pipeline.md)
- [A stopping node kept back a lone write's reply, and a stock client doubled it](sigterm-holds-a-lone-reply.md)
- [A second failed node sent a package back to its frozen one](silent-neighbour-sends-a-client-home.md)
- [The simulator waited for a frame on a closed link](simulator-awaits-a-closed-link.md)
- [With `single_connection_client`, an interrupted call left its reply for the next](single-connection-shifts-replies.md)
- [Slots that no node held fired no alert](slots-without-a-copy-fire-no-alert.md)
- [An answer that was slow to come left a key to the wall clocks](slow-answer-leaves-a-key-to-the-wall-clock.md)
- [After a power cut, one slow clock had expired keys served, and a write made that last](slow-clock-hides-a-dispute.md)
- [A slow follower leaked the clients' buffers](slow-follower-makes-a-node-close-its-clients.md)
- [A scan that was out of time skipped keys](slow-match-skips-keys.md)
- [`status` called members with slow disks untrusted](slow-members-are-called-untrusted.md)
- [On a slow network, the go-redis package failed its second call](slow-network-fails-the-second-call.md)
- [A node that was a second away kept its slots, or was handed them again and again](slow-owner-keeps-its-slots.md)
- [Once its path had turned slow, the Go client failed every call](slow-path-strands-the-go-client.md)
- [With replies of over a second, the packages' subscribers got errors and no states](slow-replies-blind-subscribers.md)
- [With replies of 2 s, every write failed at the default timeout](slow-replies-fail-at-default-timeout.md)
- [A slow subscriber fell minutes behind](slow-subscriber-falls-behind.md)
- [The packages took a slow upload for a frozen node](slow-upload-is-taken-for-silence.md)
- [On a small budget, short pipelines of large writes were refused at once](small-budget-refuses-light-clients.md)
- [On a small budget, plain writes were refused while memory was free](small-budget-refuses-with-room.md)
- [Small differences from Valkey](small-differences-from-valkey.md)
- [A small disk stayed stuck after its keys were deleted](small-disk-stuck-after-deletes.md)
- [A full node closed a client that was reading large replies](small-node-closes-a-reading-client.md)
- [Small writes that met the disks' brim stopped their slot](small-writes-at-the-brim-stop-a-slot.md)
- [Some leases had no line](some-leases-have-no-line.md)
- [Spare room was given back only while writes came](spare-room-is-not-returned.md)
- [Split clocks fire no alert, and status is healthy](split-clocks-fire-no-alert.md)
- [Two stages of CI installed into one folder](stages-share-node-modules.md)
- [Three sound nodes did not serve after a staggered stop](staggered-stop-leaves-a-majority-down.md)
- [An old state followed a package's confirmation](stale-state-follows-a-confirmation.md)
- [A stale tunnel costs a write without an id its answer](stale-tunnel-costs-an-unknown.md)
- [A stall in a node's first quarter second made its disk look old](stall-before-the-first-tend.md)
- [A disk that stalled while slots were handed to it gave errors elsewhere](stall-during-hand-back.md)
- [A member whose disk hangs defeats `resume`](stalled-disk-defeats-resume.md)
- [A stalled disk stopped the finish](stalled-disk-stops-the-finish.md)
- [An outage by stalled disks counted toward the retry window](stalled-disks-use-up-the-window.md)
- [After a write that stalled, a commit left the pulse at rest](stalled-lease-leaves-the-pulse-at-rest.md)
- [A log that was not read hung every node](stalled-log-hangs-the-node.md)
- [With a majority's disks stalled, each refusal took 0.8 s](stalled-majority-refuses-slowly.md)
- [A stalled subscriber got prompt ones closed](stalled-subscriber-evicts-a-prompt-one.md)
- [Subscribers that stopped reading passed --max-memory](stalled-subscribers-pass-max-memory.md)
- [A stamp from before a restore let a transaction run](stamp-passes-after-a-restore.md)
- [Status advised a rolling upgrade from releases that need a full stop](status-advises-a-rolling-upgrade.md)
- [One team took all turns for scans and admin commands](status-of-one-team-shuts-out-scans.md)
- [Status said of a dead node that it was given fewer slots](status-speaks-of-a-dead-nodes-load.md)
- [Status counted a third of the slots that had no owner](status-undercounts-outage.md)
- [Before the finish, a step and a reboot ended keys early](step-and-reboot-before-the-finish-end-keys.md)
- [At a node, a stock client deleted what it had failed to read](stock-client-deletes-unread-keys.md)
- [A stock client that times out sends a pipeline again](stock-client-resends-a-pipeline.md)
- [A stock ioredis `Cluster` with a sharded subscription forgets its patterns](stock-cluster-with-ssubscribe-forgets.md)
- [A stock ioredis loses its prefix in an outage](stock-ioredis-loses-its-prefix-in-an-outage.md)
- [`regrid dev` and the fault run killed a node that was stopping as it should](stop-is-killed-while-it-drains.md)
- [Stopped, empty newcomers replaced the sound disks](stopped-newcomer-replaces-a-sound-disk.md)
- [Two stories failed with sixteen shards](stories-fail-with-sixteen-shards.md)
- [A node outside a slot asks its late former owner](stranger-asks-a-late-former-owner.md)
- [A client with no password failed the probes](stranger-fails-the-probes.md)
- [A client without a password made the agent hold a gigabyte](stranger-fills-the-agent.md)
- [Nodes that were down never heard of strict](strict-unknown-to-absent-nodes.md)
- [A Python subscription beside a listener left late](subscribe-beside-a-listener-is-late.md)
- [Subscribing passed a user's rate, and wrote](subscribe-passes-a-rate.md)
- [Who subscribed before `configure --channels` heard no message, and no end](subscriber-before-configure.md)
- [With one node dead, the packages went back to their frozen node](subscriber-goes-back-to-its-frozen-node.md)
- [A subscriber whose nodes froze got its error after 7.75 s, with a timeout of 5 s](subscriber-is-told-late.md)
- [Subscribers heard of a deletion a minute late](subscriber-misses-a-deletion.md)
- [Subscriptions starved a Python listener](subscriptions-starve-the-listener.md)
- [After a power cut, a thousand slots never serve](successor-never-resumes.md)
- [Without cluster ports, a sum has each key once for each node](sums-repeat-keys-without-cluster-ports.md)
- [An original counted again after its copy had replaced it](superseded-original-counts-again.md)
- [With one cluster port taken, redis-py counted no keys](taken-port-empties-dbsize.md)
- [The recipes put keys outside their team's prefix](team-backup-lacks-the-recipes-keys.md)
- [A team raised other teams' versions for good](team-raises-other-teams-versions.md)
- [A user with a rate could not export](team-with-a-rate-cannot-export.md)
- [A test expected a scan of all slots to end in one call](test-expects-a-whole-scan-in-time.md)
- [A test took a request before it had been submitted](test-takes-a-request-too-early.md)
- [The clients' suite and the fault runs' time limit leave datagrams out](tests-leave-datagrams-out.md)
- [Ruled out: a listener that throws would end its client's subscriptions](throwing-listener-ends-subscriptions.md)
- [On idle cores, a lone call took 8 ms](timer-slack-delays-lone-calls.md)
- [Timers could stop beside a busy worker](timers-stop-beside-a-busy-worker.md)
- [Unfinished TLS handshakes passed --max-memory](tls-strangers-pass-max-memory.md)
- [`recover` did not say that a torn copy may lack old keys](torn-copy-lacks-old-keys.md)
- [A transaction waited for a whole catch-up](transaction-waits-for-a-whole-catch-up.md)
- [A trim of long members was refused](trim-of-long-members-is-refused.md)
- [A pipelined write got `TRYAGAIN` in place of `OOM`](tryagain-in-place-of-oom.md)
- [Two collections wedge a returning disk](two-collections-wedge-a-returning-disk.md)
- [Two disks that are filled just before a burst can stop a slot](two-disks-filled-at-once.md)
- [Two tests failed now and then](two-flaky-tests-of-node-and-front.md)
- [Two imports spoiled a collection, and exited with 0](two-imports-spoil-a-collection.md)
- [Four of five went on by themselves, and lost a write to two reverted volumes](two-reverted-volumes-lose-a-write.md)
- [Two snapshots from a time of two members served after a growth](two-snapshots-serve-after-a-growth.md)
- [`UNSUBSCRIBE` dropped messages that had been published](unsubscribe-drops-messages.md)
- [The agent never answered an `UNSUBSCRIBE` behind a burst](unsubscribe-is-never-answered.md)
- [An `Update` that was overwritten returns an old version](update-that-was-overwritten-gives-an-old-version.md)
- [Sound disks that release 4 had rebooted took themselves for superseded](upgrade-erases-sound-grants.md)
- [Before an upgrade is finished, a takeover can name a rebooted original too soon](upgrade-names-an-original-too-soon.md)
- [A retry during an upgrade got `IDREUSED`](upgrade-retry-gets-idreused.md)
- [Before the finish, `resume` took a superseded original for a moved disk](upgrade-takes-an-original-for-a-copy.md)
- [An upgraded former member kept slots down](upgraded-former-member-stops-the-confirm.md)
- [An upgraded node never catches up under an owner of release 6](upgraded-node-never-catches-up.md)
- [An upgraded original counted if an earlier release had started on it](upgraded-original-with-an-erased-past-counts.md)
- [A byte of TCP urgent data stalled its connection](urgent-byte-stalls-a-connection.md)
- [A users file of release 5 was refused](users-file-of-release-5-is-refused.md)
- [A few UUIDs kept all of a key's receipts alive](uuids-pin-lane-receipts.md)
- [Under uvloop, a connection that was reset while idle gave RuntimeError](uvloop-reset-is-an-error.md)
- [Views took a node past its memory limit](views-pass-the-memory-limit.md)
- [A volume that returned to its machine made leases late](volume-that-returns-makes-leases-late.md)
- [A caller's `wait` cost another caller its lease](wait-delays-renewals.md)
- [REG.WAIT said "no change" before its time](wait-returns-early.md)
- [A node that waits for an old cluster blames its disk](waiting-node-blames-its-disk.md)
- [At a limit, an idle consumer got `OOM`](waiting-pop-gets-oom.md)
- [Waiting pops took a node to twice its `--max-memory`](waiting-pops-pass-max-memory.md)
- [A watch was deaf after a recovery](watch-is-deaf-after-a-recovery.md)
- [After a power cut, one write kept an expired key alive after every member was back](write-makes-an-expiry-late-for-good.md)
- [A write ran after its id had been resolved](write-runs-after-its-resolve.md)
- [A key stayed overdue though it was written after the finish](written-key-stays-overdue-after-the-finish.md)
- [With a wrong clock, a write fails beside a dead node](wrong-clock-fails-beside-a-dead-node.md)
- [What wrong clocks can still do to an expiry](wrong-clocks-that-are-left.md)
- [On XFS, a restart on a full disk lost the reserve](xfs-restart-loses-the-reserve.md)
- [After a power cut, an earlier shift blocked a quota](yesterdays-shift-blocks-a-quota.md)
- [`resume` lost a write although no volume was reverted](zeroed-sector-lost-after-resume.md)
- [A sector of zeros made an acknowledged commit pass for a torn one](zeroed-sector-passes-for-torn.md)

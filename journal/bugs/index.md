# The state of each bug

This has all that was known at release 8 (1646c02a), and what testers have found since. Testers and developers, all models, made the list. [Earlier attempts](tried-at-releases-6-and-7.md) have a page of their own.

- **Mended:** its file names the test that guards the fix, and any smaller remainder.
- **Open:** with a test that is expected to fail, it is one of the README's [known issues](../../README.md#known-issues). Without one, it is as its file last had it, and was not staged again.
- **Limit:** its file says why no fix is possible, or which other promise one would cost. The manual has [the larger ones](../../docs/known-issues.md).
- **Not reproduced:** it was only read or seen in passing, or did not show when it was tried.

| State | What happens | Files | Expected to fail |
|---|---|---|---|
| | **Lost data** | | |
| mended | A pipelined delete ran behind a refused read, in the agent and the packages. | [1](delete-runs-behind-an-unlisted-refusal.md), [2](sessions-own-refusal-bars-nothing.md), [3](agent-without-sock-diag-deletes-unread.md) |  |
| mended | The same for a stock client at a node. | [1](stock-client-deletes-unread-keys.md) |  |
| limit | Such a delete still runs if it comes after the library has the error, or reaches a node after the error has left. | [1](agent-deletes-unread-keys.md) | [test](../../test/known/bugs/delete-follows-an-ignored-refusal.sh) |
| open | At the agent, a read that an old bar refuses raises no bar of its own, so a delete behind it runs. That is mended for plain writes, and open for those that tell, such as scripts. | [1](delete-runs-behind-a-barred-read.md) | [test](../../test/known/bugs/script-deletes-behind-a-barred-read.sh) |
| mended | A `#!lua` header, an outage's `NOSCRIPT` and an old owner's error passed as ordinary, so a delete ran behind a refusal. | [1](refusals-pass-as-ordinary.md) |  |
| open | A write runs behind a refused script if its key moves to an owner of release 8 within a package's pipeline. Only read. | [1](refusals-pass-as-ordinary.md) | none yet |
| mended | A refused `REG.WAIT` or `DBSIZE` doomed no `WATCH`. | [1](refusals-pass-as-ordinary.md) |  |
| mended | Commands like `SUNIONSTORE` stalled a shared connection. | [1](alike-write-destroys-unread.md) |  |
| open | At a node, a script, a transaction or a command like `SUNIONSTORE` destroys what a like one had failed to read. | [1](alike-write-destroys-unread.md) | [test](../../test/known/bugs/alike-write-destroys-unread.sh) |
| mended | A retried write passed a later one. | [1](retried-write-passes-a-later-one.md) |  |
| mended | `import --replace` deleted live bound keys. | [1](replace-deletes-a-bound-key-that-it-has.md) |  |
| mended | An interrupted copy from Redis overwrote later writes. | [1](interrupted-copy-overwrites-later-writes.md) |  |
| mended | A second gap in the schedule deleted the last sound backup. | [1](second-missed-backup-deletes-the-sound-one.md) |  |
| mended | A node dropped the replies of pops that had run. | [1](node-drops-what-a-pop-has-taken.md) |  |
| open | It can still drop some of hundreds of very long replies of scripts. Two tries with 400 clients and 128 MiB did not show it. | [1](node-drops-what-a-pop-has-taken.md) | none yet |
| mended | A closed client still took a job, or overwrote a value. | [1](closed-package-still-pops.md), [2](closed-clients-pipeline-starts.md) |  |
| mended | Subscribers lost messages in silence. | [1](unsubscribe-drops-messages.md), [2](agents-unsubscribe-drops-messages.md), [3](package-subscribers-miss-messages.md), [4](goredis-subscribe-is-not-sent.md) |  |
| mended | JavaScript leaves a channel that no node has confirmed without telling of missed messages. | [1](promised-channel-is-left-in-silence.md) |  |
| mended | A Python subscription beside a listening thread starts late. | [1](subscribe-beside-a-listener-is-late.md) |  |
| mended | An alarm in Python's `subscribe` loses other channels' messages. That is new since release 8. | [1](alarm-in-subscribe-loses-messages.md) |  |
| mended | Redisson's `poll` said "empty" and took the job. Lettuce confirmed queued writes, and went on after a failed `WATCH`. | [1](redisson-times-and-resends-by-itself.md), [2](lettuce-leaves-a-multi-open.md), [3](redisson-batch-joins-another.md) |  |
| mended | keyv and Rails dropped a bulk write across slots. The manual has a set-up for each, without which they still do. | [1](caches-hide-a-refused-bulk-write.md) |  |
| open | `recover` can serve a copy that an earlier release tore. Found by reading. | [1](recover-shows-half-a-transaction.md) | none yet |
| open | A deleted data file is not put back on a full disk that cannot free its blocks. | [1](deleted-data-file-is-not-put-back.md) | none yet |
| limit | A blocking pop without an id loses its element with a lost reply, as in Redis. | [1](../pops.md) |  |
| limit | More old or lost disks than promised lose writes, and `resume` lowers that number. | [1](more-old-disks-than-promised.md) |  |
| limit | A virtual machine is reverted with its memory, and not told. | [1](reverted-with-memory.md) |  |
| | **Wrong answers** | | |
| mended | The go-redis package applied a pipeline's writes four times. | [1](goredis-repeats-a-pipelines-writes.md) |  |
| mended | After a refusal, a transaction ran unguarded or in pieces. | [1](refusal-leaves-a-transaction-unguarded.md), [2](agent-commits-after-a-refused-watch.md), [3](packages-commit-after-a-refusal.md) |  |
| mended | A refused script ran, and the next caller got its reply. | [1](refused-script-runs-in-anothers-place.md) |  |
| mended | A long script read a key past its deadline. | [1](long-script-reads-an-overdue-key.md) |  |
| mended | Redisson and redis-rb sent a write twice. | [1](redisson-times-and-resends-by-itself.md), [2](ruby-resends-a-blocking-move.md) |  |
| mended | Under redis-rb 5, the Ruby class could commit without its `WATCH`. | [1](ruby-resends-a-blocking-move.md) |  |
| mended | A Redisson lock got two holders. | [1](redisson-stops-renewing-its-locks.md) |  |
| mended | With hundreds of its locks in slots that are down, Redisson lets the others expire. | [1](redisson-stops-renewing-its-locks.md) |  |
| mended | At an agent that was full, Redisson renewed no lock. | [1](redisson-renews-nothing-at-a-full-agent.md) |  |
| mended | phpredis took errors for answers. | [1](phpredis-misreads-errors.md) |  |
| mended | A write that ran was reported as one that did not. | [1](outcomes-denies-a-transaction-that-ran.md), [2](lease-thread-shares-a-single-connection.md) |  |
| mended | A quota granted too much, or a restore voided its bookings. | [1](quota-recipe-disagrees-with-the-go-client.md), [2](give-back-after-a-reset-grants-too-much.md) |  |
| mended | An import voided every booking. No release had that. | [1](give-back-after-a-reset-grants-too-much.md) |  |
| open | It revives bookings that a reset and a refill to the same number had voided. | [1](give-back-after-a-reset-grants-too-much.md) | [test](../../test/known/bugs/import-revives-a-void-booking.sh) |
| mended | A restore dropped channels and teams' limits. | [1](restore-turns-channels-into-keys.md) |  |
| mended | `DBSIZE` gave a number that never was. | [1](count-is-no-snapshot.md) |  |
| mended | A read-only script's error was replaced, and a busy event loop gave `CLUSTERDOWN`. | [1](read-only-script-loses-its-error.md), [2](busy-loop-fails-waiting-pops.md) |  |
| mended | A watch was deaf after a recovery. | [1](watch-is-deaf-after-a-recovery.md) |  |
| mended | A forked child believed a lease that its parent had released. | [1](forked-child-believes-a-released-lease.md) |  |
| mended | A hidden renewal joined a JavaScript caller's transaction. | [1](js-renewal-joins-the-callers-transaction.md) |  |
| open | After `recover`, versions and tokens repeat, and a watcher can keep a lost value. | [1](watch-is-deaf-after-a-recovery.md) | [test](../../test/known/bugs/versions-repeat-after-a-recovery.sh) |
| open | Messages of different channels change places. | [1](messages-of-two-channels-change-places.md) | [test](../../test/known/bugs/messages-of-two-channels-change-places.sh) |
| open | If the agent dies under a write, its caller has no id. So it is after a cancelled call or a crash with a package. | [1](../thin-packages.md) | [test](../../test/known/bugs/dead-agent-leaves-no-id.sh) |
| open | Under overload an id gets only errors, and then `IDEXPIRED`. | [1](narrow-link-uses-up-the-window.md) | [test](../../test/known/bugs/narrow-link-uses-up-the-window.sh) |
| open | A key outlives its `PTTL` after a rolling restart. | [1](key-outlives-its-pttl-after-a-rolling-restart.md) | [test](../../test/known/bugs/key-outlives-its-pttl-after-a-rolling-restart.sh) |
| open | A stock cluster client's scan lists each key once for each node. | [1](sums-repeat-keys-without-cluster-ports.md) | [test](../../test/known/bugs/cluster-scan-repeats-every-key.sh) |
| open | Calls change places when a stock cluster client reads the slots again, or behind a package's `NOSCRIPT`. | [1](calls-change-places-at-a-moved.md), [2](../chained-ids.md) | none yet |
| open | Without TLS, control calls and clients' connections have only TCP's checksum. | [1](flipped-peer-bit-is-served.md) | none yet |
| open | Python loses one in a hundred errors of a signal's handler, and a fork can wait behind a dial. | [1](alarm-is-swallowed.md), [2](fork-swallows-a-signal.md) | [test](../../test/known/bugs/python-loses-an-alarm.sh) |
| limit | Single fields that are picked from the JavaScript package's options make a stock client. | [1](picked-options-lose-the-package.md) |  |
| limit | Tokens repeat after a restore if two clocks are wrong, or a version was forced ahead after the export. | [1](second-restore-repeats-tokens.md) |  |
| limit | A lease has two holders if a pause is hidden from every clock. | [1](lease-outlives-a-suspend.md) |  |
| limit | After all members reboot, an expiry is only as right as the clocks, and a lease ends late. | [1](cut-after-a-step-ends-keys.md), [2](lease-late-without-all-rebooting.md) |  |
| limit | Beside wrong clocks a backup has a later deadline. The weaker rules of old formats are a choice. | [1](backup-moves-an-old-deadline.md), [2](../speaking-only-to-7.md) |  |
| limit | A stock client's resend applies a write twice. | [1](stock-client-resends-a-pipeline.md) | [test](../../test/known/bugs/stock-resend-counts-twice.sh) |
| limit | An old promo that is extended admits its riders again. A fix was turned down for its cost. | [1](extended-promo-admits-riders-again.md) | [test](../../test/known/bugs/old-promo-readmits-without-persist.sh) |
| limit | A stock ioredis's `EXEC` runs without its `WATCH` after a reconnect. | [1](nameless-ioredis-loses-its-watch.md) | [test](../../test/known/bugs/ioredis-reconnects-without-its-watch.sh) |
| limit | A stock ioredis `Cluster` lists nothing while it reconnects. | [1](ioredis-lists-nothing-while-it-reconnects.md) | [test](../../test/known/bugs/ioredis-lists-nothing-while-it-reconnects.sh) |
| not reproduced | An import says "kept" of a key that it wrote. Two causes are mended, and a third was only read. | [1](import-miscounts-kept.md) |  |
| not reproduced | A quota's retry gets `IDREUSED` after a deploy with new recipes. It did no harm when tried with the Go client. | [1](late-call-restarts-an-ended-shift.md) |  |
| | **Security and shared clusters** | | |
| mended | A client with no password made the agent take 1 GiB. | [1](stranger-fills-the-agent.md) |  |
| mended | A user passed its rate and rights by subscribing, or by datagrams. | [1](subscribe-passes-a-rate.md), [2](datagrams-come-before-rights-and-rates.md), [3](refused-script-is-stored.md) |  |
| mended | A confined spender disabled another's budget. | [1](confined-spender-disables-anothers-budget.md) |  |
| mended | A removed password still logged in, and old secrets of tickets came back. | [1](removed-password-still-logs-in.md), [2](old-ticket-secrets-come-back.md) |  |
| mended | A redis-rb 5 client that connected in an outage never logged in. | [1](ruby-5-stays-logged-out.md) |  |
| mended | A node's disk opened all datagrams. Logins that were read so before the upgrade last until their password changes. | [1](data-directory-opens-datagrams.md) |  |
| mended | Copies of datagrams were answered without bound, and early stamps crowded the filter. | [1](datagrams-reflect-and-crowd-the-filter.md) |  |
| mended | The agent never learnt a new authority. | [1](agent-never-learns-a-new-authority.md) |  |
| open | Wrong passwords are not slowed, disks are not encrypted, nodes share one key, and `/metrics` names all users. |  | [test](../../test/known/bugs/guesses-disks-and-metrics-are-open.sh) |
| open | A rate counts no bytes or script's work, and the disk and owners' room for watches are shared as they come. | [1](one-user-takes-what-is-shared.md) | [test](../../test/known/bugs/rate-counts-no-bytes.sh) |
| open | Versions and cursors tell of other users' keys. | [1](floors-and-cursors-tell-of-other-keys.md) | [test](../../test/known/bugs/floors-and-cursors-tell-of-other-keys.sh) |
| open | A busy connection stays open after it has lost a right. |  | [test](../../test/known/bugs/connection-outlives-a-lost-right.sh) |
| open | A prefix passes its limit by a value for each node. | [1](flood-passes-a-prefix-limit.md) | [test](../../test/known/bugs/prefix-passes-its-limit.sh) |
| open | Chosen fields give `HSCAN` a cursor of over 64 bits. | [1](scan-cannot-pass-members-of-one-hash.md) | [test](../../test/known/bugs/twice-colliding-fields-stop-a-scan.sh) |
| open | The datagrams' cryptography is the project's own scheme, which only models have reviewed, and it writes into a library's private struct. | [1](../datagrams-review.md) | none yet |
| not reproduced | A stranger with the prober's address, or with 64 addresses, fails the liveness probes. Only read. | [1](stranger-fails-the-probes.md) |  |
| not reproduced | On a node of 1 GiB only one user can follow a prefix. On a lone node, two could. | [1](one-watched-key-shuts-out-a-prefix.md) |  |
| | **Crashes and outages of nodes** | | |
| mended | Three sound nodes did not serve, after staggered stops or a note that outlasted the return. `resume` could fail too. | [1](staggered-stop-leaves-a-majority-down.md), [2](note-outlasts-the-return.md), [3](resume-leaves-a-sound-majority-down.md) |  |
| limit | They still do not if the third stop comes over 30 s after the second. | [1](staggered-stop-leaves-a-majority-down.md) |  |
| limit | After a power cut of most nodes, slots wait for all five members or for `resume`. That is the price of surviving old disks. | [1](../absences.md) |  |
| mended | A restart beside hung disks ended a note of absence. | [1](restart-beside-hung-disks-ends-the-note.md) |  |
| mended | Reads in a failover filled the memory for good. | [1](reads-in-a-failover-fill-the-memory-for-good.md) |  |
| mended | Waiting pops, and one refused script, took a node to twice its memory. | [1](waiting-pops-pass-max-memory.md), [2](refused-script-takes-200-mib-and-unseats-owners.md) |  |
| mended | A channel was dead for a minute after `resume`. | [1](channel-is-dead-after-resume.md) |  |
| mended | A paused script raced with its caller. | [1](long-script-races-with-its-caller.md) |  |
| open | A restart forgets an absence. A fix was tried in vain. | [1](restart-forgets-an-absence.md) | [test](../../test/known/bugs/restart-forgets-an-absence.sh) |
| open | A reboot amid a move beside an absence stops the slot. | [1](reboot-amid-the-repair-of-an-absence.md) | [test](../../test/known/bugs/reboot-amid-a-move-beside-an-absence.sh) |
| open | One broken link at the steward stops all repair. | [1](one-broken-link-stops-all-repair.md) | [test](../../test/known/bugs/one-broken-link-stops-all-repair.sh) |
| open | Repair misses a node that no owner hears, and is slow after many deaths. | [1](../repair.md) | none yet |
| open | Large collections hold a shard, and several in one step unseat their owner. | [1](large-collections-unseat-their-owner.md), [2](emptied-tag-stalls-a-returning-node.md) | [test](../../test/known/bugs/large-collections-unseat-their-owner.sh) |
| open | A failover beside a member of 1 Mbit/s may never end. | [1](reboots-beside-a-narrow-member-never-end.md) | [test](../../test/known/bugs/reboots-beside-a-narrow-member-never-end.sh) |
| open | A member that is behind takes over, and copies the slot first. | [1](laggard-copies-the-slot-before-it-serves.md) | [test](../../test/known/bugs/laggard-copies-the-slot-before-it-serves.sh) |
| open | Scans wait for a whole catch-up. | [1](transaction-waits-for-a-whole-catch-up.md) | [test](../../test/known/bugs/scan-waits-for-a-whole-catch-up.sh) |
| open | A full ZFS, or Btrfs with a snapshot, stops its node. | [1](full-btrfs-stops-the-nodes.md) | [test](../../test/known/bugs/full-snapshotted-disk-stops-the-nodes.sh) |
| open | Room is guessed, and a disk that loses more than its reserve at one stroke stops a slot. | [1](../reserve.md), [2](restart-beside-full-disks-stops-slots.md) | none yet |
| open | A replaced disk cannot join beside a member that has rebooted without room. | [1](overfull-member-beside-an-empty-disk.md) | none yet |
| open | One member with full memory stops the growth of all its slots, and is not repaired. | [1](moves-outlive-their-room.md) | [test](../../test/known/bugs/one-full-member-stops-all-growth.sh) |
| limit | A member whose disk is too small cannot stand in for a dead one. That is shown only for writes. | [1](full-member-cannot-stand-in.md) |  |
| open | An overdue key ends its prefix's followers. | [1](overdue-key-ends-its-prefixs-followers.md) | [test](../../test/known/bugs/overdue-key-ends-its-prefixs-followers.sh) |
| open | After fast clocks, keys refuse right ids. | [1](fast-clocks-shut-out-right-ids.md), [2](one-fast-machine-closes-slots.md) | [test](../../test/known/bugs/fast-clocks-shut-out-right-ids.sh) |
| open | A damaged file keeps its disk full. | [1](damaged-file-keeps-the-room.md) | [test](../../test/known/bugs/damaged-file-keeps-the-room.sh) |
| open | A full XFS costs a sound disk its vote. | [1](full-xfs-clean-stop-leaves-no-proof.md) | [test](../../test/known/bugs/full-xfs-costs-a-vote.sh) |
| limit | So do a stall with a failed write, and a reboot just after a copy's note. | [1](false-sign-after-two-stalls.md), [2](original-reboots-below-a-note.md) |  |
| open | A node with a very slow or lossy link fails its own requests. | [1](errors-without-a-script.md), [2](late-minority-fails-the-majority.md) | none yet |
| open | On Kubernetes, deletions in one instant, or scaling to 0, get past the guards. | [1](kubernetes-takes-needed-pods.md) | none yet |
| | **Clients and the agent** | | |
| mended | The agent and the Go client panicked when a user was removed. | [1](removed-user-crashes-the-client.md) |  |
| mended | Subscribers crashed with hiredis, or at an error that a node sent unasked. | [1](hiredis-breaks-the-subscriber.md), [2](farewell-error-crashes-ioredis.md) |  |
| mended | After a pause, Go clients kept a shared link or their uplink full for good. | [1](probes-keep-a-shared-link-full.md) |  |
| open | After a pause of 30 s their calls still fail for 11 s, and by TCP a pause of 5 s fills the link for 22 s. | [1](../recovery-budget.md) | none yet |
| mended | A busy connection to the agent never recovered from an outage. | [1](busy-agent-connection-never-recovers.md) |  |
| mended | Clients never turned to TCP, or overran their deadline. | [1](client-never-falls-back.md), [2](full-uplink-blocks-or-misleads-the-client.md) |  |
| mended | The agent and an asyncio subscriber took memory without bound. | [1](agent-passes-its-limits-of-memory.md), [2](asyncio-subscriber-hoards-messages.md) |  |
| open | A pipeline of scripts with large replies still fills the agent, and a stalled subscriber is closed only when it reads again. | [1](agent-passes-its-limits-of-memory.md) | [test](../../test/known/bugs/replies-of-scripts-fill-the-agent.sh) |
| mended | Redisson's semaphore waited for ever, after a restart of the agent or an outage, and a Java waiter left its lease behind. | [1](redisson-waiter-misses-its-message.md), [2](java-waiter-leaves-its-grant-behind.md) |  |
| mended | Woken waiters exhausted a Python pool. Its leases now ask on a connection apart. | [1](lease-thread-shares-a-single-connection.md) |  |
| mended | Calls failed with a wrong clock beside a dead node, on a slow upload, and in JavaScript's `wait`. | [1](wrong-clock-fails-beside-a-dead-node.md), [2](go-client-cannot-finish-a-slow-upload.md), [3](javascript-wait-fails-on-a-collection.md) |  |
| mended | A `WATCH` that met an outage failed the pool's next caller. | [1](refused-watch-aborts-the-next-caller.md) |  |
| limit | One that is wrong in itself still does. | [1](refused-watch-aborts-the-next-caller.md) | [test](../../test/known/bugs/refused-watch-aborts-the-next-caller.sh) |
| mended | Under its systemd unit, only root could use the agent. | [1](agents-unit-shuts-its-clients-out.md) |  |
| mended | The agent never answered an `UNSUBSCRIBE` during a burst. No release had that. | [1](unsubscribe-is-never-answered.md) |  |
| mended | go-redis's renewals skipped the program's hooks. No release had that. | [1](goredis-renewal-skips-the-hooks.md) |  |
| mended | The health check took a stuck go-redis subscriber past its limit of memory. No release had that. | [1](goredis-subscriber-hoards-messages.md) |  |
| mended | A closed client, or a block whose release waited, kept its lease for ever. | [1](closed-client-goes-on-renewing.md), [2](ended-block-keeps-its-lease-for-ever.md) |  |
| mended | Python's blocks used up the files, and a stock cluster client's renewed at a dead node. | [1](python-blocks-use-up-the-files.md), [2](python-stock-cluster-renews-at-a-dead-node.md) |  |
| open | While all nodes are at `--max-clients`, a new Python or JavaScript block loses its lease. That is new since release 8. | [1](full-nodes-cost-new-blocks-their-leases.md) | [test](../../test/known/bugs/full-nodes-cost-new-blocks-their-leases.sh) |
| open | Only read: at an agent that is full, hundreds of Redisson's locks in slots that are down may let the others expire. | [1](redisson-renews-nothing-at-a-full-agent.md) | none yet |
| mended | After an error that it had awaited, a JavaScript caller of the agent had its next write refused. No release had that. | [1](../ending-a-bar.md) |  |
| mended | A burst of Go calls starved after a blip. No release had that. | [1](burst-starves-after-a-blip.md) |  |
| mended | A large write of the Go client waited for a frozen node. No release had that. | [1](large-write-waits-for-a-frozen-node.md) |  |
| mended | A quiet Go client kept dead connections past a call's deadline. No release had that. | [1](dead-connections-are-kept-past-the-deadline.md) |  |
| open | Its call can still wait 15 s if a node falls silent at the same moment. That is new since release 8. | [1](dead-connections-are-kept-past-the-deadline.md) | [test](../../test/known/bugs/lost-connections-wait-for-a-frozen-node.sh) |
| open | Beside two frozen nodes, a quiet Go client can need 4.5 s to find the others back from a pause. That is new since release 8. | [1](../recovery-budget.md#what-a-tester-found) | [test](../../test/known/bugs/quiet-client-is-late-beside-frozen-nodes.sh) |
| mended | Python's subscriptions starve its listener. That is new since release 8. | [1](subscriptions-starve-the-listener.md) |  |
| mended | In an outage, each waiting unsubscription took a timeout of its own. That is new since release 8. | [1](each-unsubscription-takes-a-timeout.md) |  |
| mended | A stock connection stalls behind one hash. | [1](counter-stalls-a-shared-connection.md) |  |
| mended | A refusal dooms a later `WATCH` of its pipeline. | [1](refusal-dooms-a-later-watch.md) |  |
| mended | `NOSCRIPT` aborts a watched transaction. | [1](scripts-own-error-counts-as-a-refusal.md) |  |
| mended | At a node, a script's own error or `NOSCRIPT` bars its key on a busy connection. | [1](scripts-own-error-counts-as-a-refusal.md) |  |
| mended | A script's own error fails other callers of the agent or a package. | [1](scripts-own-error-counts-as-a-refusal.md) |  |
| mended | The packages lost a cluster that had changed its addresses. | [1](packages-lose-a-cluster-that-changes-addresses.md) |  |
| open | One that is idle through a change of all addresses still does. | [1](packages-lose-a-cluster-that-changes-addresses.md) | none yet |
| mended | JavaScript's spare connections lost every lease with TLS, or one lease for good. | [1](js-lease-spares-lose-every-lease.md), [2](js-lease-keeps-to-a-dead-spare.md) |  |
| mended | A pool that a down slot had filled cost a sound slot's lease. | [1](full-pool-costs-a-lease-beside-a-down-slot.md) |  |
| open | A go-redis block that ends before its first renewal still releases through that pool, and `AutoPipeline` renews through it. | [1](full-pool-costs-a-lease-beside-a-down-slot.md) | none yet |
| mended | asyncio lost leases in a failover with TLS. | [1](python-leases-are-lost-in-a-failover-with-tls.md) |  |
| open | Since channels count toward a rate, packages with more of them than that may never restore their subscriptions. | [1](subscribe-passes-a-rate.md) | [test](../../test/known/bugs/rate-keeps-subscribers-from-returning.sh) |
| mended | Reports that nobody awaited kept a node slow, and stalled a removal. | [1](abandoned-reports-keep-a-node-slow.md) |  |
| open | asynq and Redisson meet a script's limits, and stay stuck. | [1](asynq-never-runs-a-large-group.md) | [test](../../test/known/bugs/asynq-never-runs-a-large-group.sh) |
| open | The asyncio package fails a burst, and never recovers from an outage. | [1](asyncio-burst-fails-with-no-fault.md) | [test](../../test/known/bugs/asyncio-burst-fails-with-no-fault.sh) |
| open | One node's death, or one dead channel, cuts off the agent's subscribers. | [1](one-kill-cuts-off-many-channels.md) | [test](../../test/known/bugs/one-kill-cuts-off-many-channels.sh), [test](../../test/known/bugs/one-dead-channel-cuts-off-sound-subscribers.sh) |
| open | A `PING` stalls a large subscriber. | [1](ping-stalls-a-large-subscriber.md) | [test](../../test/known/bugs/ping-stalls-a-large-subscriber.sh) |
| open | Idle waiters saturate the agent. | [1](idle-waiters-saturate-the-agent.md) | [test](../../test/known/bugs/idle-waiters-saturate-the-agent.sh) |
| open | A pipeline's receipts fill its prefix. | [1](reading-pipeline-fills-its-prefix.md) | [test](../../test/known/bugs/reading-pipeline-fills-its-prefix.sh) |
| open | A pipeline's replies outlast the manual's timeout. | [1](pipeline-outlasts-the-manuals-timeout.md) | [test](../../test/known/bugs/pipeline-outlasts-the-manuals-timeout.sh) |
| open | Scripts that may use undeclared keys stall a shared connection. | [1](roaming-scripts-stall-a-shared-connection.md) | [test](../../test/known/bugs/roaming-scripts-stall-a-shared-connection.sh) |
| open | A key that is down holds up its connection. So can a caller's own `wait`. | [1](refused-key-costs-a-js-holder-its-lease.md), [2](goredis-waiters-starve-the-holder.md) | [test](../../test/known/bugs/down-slot-holds-up-its-connection.sh) |
| open | A hot value stalls one connection. | [1](hot-document-stalls-a-js-client.md) | [test](../../test/known/bugs/hot-document-stalls-a-js-client.sh) |
| open | One caller's `OOM` stops another's pops. | [1](shared-client-refuses-a-full-queues-pops.md) | [test](../../test/known/bugs/shared-client-refuses-a-full-queues-pops.sh) |
| open | A login by `OnConnect` gets `WRONGPASS` or `UNKNOWN` when its password is retired. | [1](own-login-fails-after-a-rotation.md), [2](goredis-keeps-a-retired-password.md) | [test](../../test/known/bugs/own-login-fails-after-a-rotation.sh) |
| open | A stock ioredis `Cluster` stays with one node. Other stock cluster clients can stay with one that is cut off. | [1](ioredis-stays-with-one-node.md), [2](../leaving-a-cut-off-node.md) | [test](../../test/known/bugs/ioredis-stays-with-one-node.sh) |
| open | A far waiter loses a turn, and two waiters on either side of an import may change places. | [1](far-waiter-is-passed.md), [2](import-upsets-a-waiting-line.md) | [test](../../test/known/bugs/untimed-far-waiter-is-passed.sh) |
| open | Datagrams leave more outcomes unknown than TCP, and a path that turns slow costs 10 s. | [1](../datagram-client.md), [2](slow-path-strands-the-go-client.md) | none yet |
| open | Until an upgrade from release 7 is finished, a package takes a round trip for each read and write that alternate. | [1](../chained-ids.md) | none yet |
| open | `FLUSHALL` and commands that change the cluster have no id, and wait a minute on a dead socket. | [1](admin-command-stays-on-a-dead-socket.md) | none yet |
| limit | A slow stock subscriber falls behind by its own buffers. | [1](slow-subscriber-falls-behind.md) | [test](../../test/known/bugs/slow-subscriber-falls-behind.sh) |
| limit | A second listener of a stock node-redis gets no present state. | [1](second-listener-gets-no-listing.md) | [test](../../test/known/bugs/second-listener-gets-no-listing.sh) |
| limit | A stock ioredis `Cluster` forgets its subscriptions after two lost connections. | [1](ioredis-cluster-forgets-its-subscriptions.md) | [test](../../test/known/bugs/confirmation-crosses-a-clusters-close.sh) |
| limit | States that go-redis drops at a short timeout do not come again. | [1](goredis-channel-drops-a-last-state.md) | [test](../../test/known/bugs/channel-drops-at-a-short-timeout.sh) |
| | **Commands and tools that fail** | | |
| mended | Sound transactions were refused for the node's own work. | [1](nodes-own-work-aborts-a-transaction.md) |  |
| mended | Prompt subscribers were closed for stalled ones, and ended waits used up the watches. | [1](stalled-subscriber-evicts-a-prompt-one.md), [2](ended-waits-use-up-the-watches.md) |  |
| mended | A loaded script was unknown at other nodes. | [1](loaded-script-is-unknown-elsewhere.md) |  |
| open | A long script with writes never ends. | [1](long-script-with-writes-never-ends.md) | [test](../../test/known/bugs/long-script-with-writes-never-ends.sh) |
| open | A script is refused a key of its tag. | [1](script-is-refused-a-key-of-its-tag.md) | [test](../../test/known/bugs/script-is-refused-a-key-of-its-tag.sh) |
| open | An import does not fit its own prefix. | [1](replace-does-not-fit-its-own-prefix.md) | [test](../../test/known/bugs/replace-does-not-fit-its-own-prefix.sh) |
| open | A copy that waits for room fails when a node freezes. | [1](copy-that-waits-for-room-fails-with-a-node.md) | [test](../../test/known/bugs/copy-that-waits-for-room-fails-with-a-node.sh) |
| open | A new rule in `users.acl` ends the way back. | [1](new-rule-ends-the-way-back.md) | [test](../../test/known/bugs/new-rule-ends-the-way-back.sh) |
| open | A stale tunnel costs an `UNKNOWN`. | [1](stale-tunnel-costs-an-unknown.md) | [test](../../test/known/bugs/stale-tunnel-costs-an-unknown.sh) |
| open | A write gets `UNKNOWN` as the disks fill. | [1](errors-as-disks-fill.md) | [test](../../test/known/bugs/errors-as-disks-fill.sh) |
| | **Overload and speed** | | |
| open | Relief hands slots round and round. | [1](relief-hands-slots-round-and-round.md) | [test](../../test/known/bugs/relief-hands-slots-round-and-round.sh) |
| open | Costly scripts get no relief. | [1](costly-scripts-get-no-relief.md) | [test](../../test/known/bugs/costly-scripts-get-no-relief.sh) |
| open | A hot key benches its owners in turn, and fan-in is unsteady. | [1](hot-key-benches-its-owners-in-turn.md), [2](fan-in-is-unsteady-again.md) | [test](../../test/known/bugs/hot-key-benches-its-owners-in-turn.sh) |
| open | The peak can still fail calls at 600,000 a second on three cores a node. | [1](peak-collapses-on-three-cores.md) | none yet |
| open | Busy nodes that share cores unseat each other, or are benched. | [1](crowded-nodes-unseat-each-other.md) | [test](../../test/known/bugs/crowded-nodes-unseat-each-other.sh) |
| open | Dozens of joins on a crowded core take a minute. | [1](crowded-joins-never-settle.md) | [test](../../test/known/bugs/crowded-joins-never-settle.sh) |
| open | Hasty senders get nothing in time. | [1](hasty-senders-get-nothing-in-time.md) | [test](../../test/known/bugs/hasty-senders-get-nothing-in-time.sh) |
| open | On full cores an answer takes over a second. | [1](answers-outlast-the-second-on-full-cores.md) | [test](../../test/known/bugs/answers-outlast-the-second-on-full-cores.sh) |
| open | Light clients wait while memory grows. | [1](light-clients-while-memory-grows.md) | [test](../../test/known/bugs/light-clients-while-memory-grows.sh) |
| open | A large value holds up its slot on a narrow link. | [1](large-value-holds-up-its-slot.md) | [test](../../test/known/bugs/large-value-holds-up-its-slot.sh) |
| open | `DBSIZE` walks expiring keys. | [1](../ten-times-the-data.md) | [test](../../test/known/bugs/dbsize-walks-expiring-keys.sh) |
| open | A command waits up to 250 ms as its key expires. | [1](retry-after-comes-too-soon.md) | [test](../../test/known/bugs/command-waits-out-a-margin.sh) |
| limit | A pipeline of large reads takes over a second if its replies do. | [1](large-reads-outlast-the-second.md) | [test](../../test/known/bugs/large-reads-outlast-the-second.sh) |
| open | 1,000 nodes did not carry the rush through a power cut. It was not run again with the clients' new budget. | [1](../fleet-on-machines.md), [2](../recovery-budget.md) | none yet |
| open | Among 1,000 nodes, `resume` takes 11 s and `status` up to 7 s, and a slot may be refused for 4 ms a node after its majority is back. | [1](../fleet-on-machines.md), [2](../fleet.md) | none yet |
| open | On many machines a key stalled for 885 ms at a zone's cut, and one slow machine holds up many slots while a zone is away. | [1](../fleet-on-machines.md), [2](../relief.md) | none yet |
| open | The peak's p99 holds only on a quiet host, and not by TCP. Several other targets of speed are missed. | [1](../stalls.md), [2](../figures.md), [3](../three-cores.md) | none yet |
| open | In a flood's first 0.3 s, other users wait. | [1](../shedding.md), [2](../floods-by-tcp.md) | none yet |
| open | At 100 million keys, scans and imports are slow, and an import moves slots. | [1](../ten-times-the-data.md) | none yet |
| open | A node of 128 MiB passed its memory limit under large rewrites, in an early release. | [1](garbage-outruns-the-collector.md), [2](large-rewrites-pass-max-memory.md) | none yet |
| open | A lone node is slow for two seconds after its founding, and a thread with a wide timer slack can come back. | [1](timer-slack-delays-lone-calls.md) | none yet |
| | **Tests and records** | | |
| mended | A node with no route to its own address served no datagrams. | [1](port-closes-without-a-route-to-itself.md) |  |
| mended | A test of growth failed once, since it judged the nodes' shares too soon. | [1](growth-test-looks-too-soon.md) |  |
| mended | The tutorial's test failed, since status spoke of a dead node's load. | [1](status-speaks-of-a-dead-nodes-load.md) |  |
| mended | The promo's example failed at one slow try. | [1](hunt-for-flaky-tests.md) |  |
| mended | Most of the clients' suite, and the fault runs' time limit, left datagrams out. The scripted cases still do. | [1](tests-leave-datagrams-out.md) |  |
| mended | The list of bugs was out of date, and its races were tried once and only reported. |  |  |
| open | Runs of 100,000 fresh seeds have each had one or two failures, none of them unsafe. | [1](../check-release-8.md) | none yet |
| open | First full runs of CI have often failed. One case once ran into the agent's 5 s, the lossy owner's story has no margin, and the test of the timer slack is lax. | [1](../shaking-tests.md), [2](busy-client-outwaits-a-dead-connection.md), [3](lossy-owner-keeps-its-slots.md), [4](../changed-tests.md) | none yet |
| open | The simulator has no front, logins or slots of four. Fault runs of two releases leave much out, and ordinary ones may not reach inline undos. | [1](../check-scripts-8.md), [2](../inline-undos.md), [3](four-members-await-the-operator.md) | none yet |
| open | The recorded check of release 8 left eleven promises unchecked, and two of the testers' scripts can no longer set their scenes. | [1](../check-release-8.md), [2](../check-scripts-8.md) | none yet |
| open | Tests skip without root or the history. The chart under a kubelet, the units under systemd, `vmclock` and a real cgroup have never run. | [1](missing-tool-skips-in-ci.md) | none yet |
| | **Suspicions** | | |
| not reproduced | Shards may together overrun a disk's cushion. `recover` may wait for a hung disk. A script may hold up several leases' renewals. The simulator's low epochs may hide bugs. All only read. | [1](leads-from-testers-of-fixes.md) |  |
| not reproduced | Once each: a small disk stayed behind, exports failed at full memory, transactions waited beside a catch-up, a new prefix silenced a subscriber, and lossy links gave `UNKNOWN`. | [1](leads-from-testers-of-fixes.md) |  |
| not reproduced | Slots resumed after 123 s. A key could end late if a monotonic clock stands still. Bystanders got errors on saturated cores. Behind a balancer, node-redis may wait out a freeze. | [1](tried-at-releases-6-and-7.md), [2](errors-without-a-script.md) |  |
| not reproduced | With over 4,096 groups of held slots, the older hold ends. | [1](ninth-hold-ends-the-first.md) |  |
| not reproduced | Waits of 50 to 160 ms in refills, growth and chores were not traced. | [1](../figures.md), [2](../chores.md) |  |
| not reproduced | A snapshot from when a slot had one member may be a majority by itself. | [1](../former-members.md) |  |
| not reproduced | In early releases, a new node answered after 1.1 s, and nodes stalled on full machines. | [1](../fault-checking.md), [2](../scale.md) |  |
| not reproduced | Reads got `CLUSTERDOWN` just after a `recover` beside a removal, in two runs of four. One `recover` took 55 s on shared cores. |  |  |
| not reproduced | Only read: an interrupted command that changes the cluster may arrive after a later one. Copies of a Go process may share a first datagram's id. A forked Python child may hang on a pool's lock. |  |  |
| not reproduced | While laggards vouch over narrow links, `MSET` failed for 6 to 11 s after a failover. It was not traced. |  |  |

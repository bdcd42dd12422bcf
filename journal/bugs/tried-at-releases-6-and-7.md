# What was tried for the bugs of releases 6 and 7

These are notes from the list that was kept then, by testers and developers, all models. Each gives the state **of that time**; the [index](index.md) has today's.
Bugs that were mended without remark are left out, since each has [its file](README.md#all-files).

| Then | What happened | What was tried, or why; files |
|---|---|---|
| fixed | Versions repeat after an import, a `recover` and another import; or after an overwrite before the finish. | The second test was not run without the fix. [1](second-import-lets-versions-repeat.md), [2](overwrite-before-the-finish-repeats-a-version.md) |
| fixed | Small unstated differences from Valkey. | A score of 5,120 bytes or more with an exponent is still refused, as the manual says. [1](small-differences-from-valkey.md) |
| open | Fields that are chosen to collide stop all backups, and scans. The rest: fields that collide in both hashes, for a client with cursors of 64 bits. | A cursor with the whole hash mended it for clients that keep cursors as text. Four other ways were rejected. A secret hash would do, but is a new stored order. [1](scan-cannot-pass-members-of-one-hash.md) |
| fixed | A team that uses another's lane name makes its write run twice, or reads its reply. | From the finish on. [1](anothers-lane-makes-a-write-run-twice.md), [2](resolve-shows-another-teams-reply.md) |
| fixed | A client with no password fails every liveness probe. | By reading, a stranger with the prober's own address, or with 64 addresses, still can. [1](stranger-fails-the-probes.md) |
| fixed | A returning node never fits a large collection, and then all growth is refused. A trim at full memory locks a sorted set. | From the finish on. The trim is refused before it begins. [1](returning-node-never-fits-a-collection.md), [2](large-trim-deposes-every-owner.md) |
| fixed | A deleted data file is not put back. | On a full disk it needs a file system that punches holes. [1](deleted-data-file-is-not-put-back.md) |
| open | One overdue key fails `MSET`, `FLUSHALL` and a whole prefix's followers. The rest: the followers. | No right answer fits in today's messages. A third kind would be a new feature, and was not built. [1](overdue-key-ends-its-prefixs-followers.md) |
| fixed | The rights that the changelog asks for stop a node from going back. | Only two instructions changed places, so it has no test. [1](changelogs-rights-stop-a-node-going-back.md) |
| impossible | A VM reverted with its memory loses acknowledged writes if the node is not told: source `none`, `qemu-id` or `kernel-log` with an unchanged id, or `kernel-log` before its line is logged (80 ms seen). | To all nodes, such a revert looks like a pause. [1](reverted-with-memory.md) |
| impossible | Hidden old disks lose writes: over two of five by default, two after a resume with four members, one after a resume with a bare majority. A volume reverted to the moment of `init` founds again, and counts as one. | The disks are the same as after a power cut that lost nothing. [1](more-old-disks-than-promised.md) |
| impossible | Emptying the only disks that hold a write, or declaring them `--lost`, loses it. | No copy is left. [1](operator-empties-a-needed-disk.md) |
| impossible | Keys expire early after all members reboot, if the clocks are fast at boot or made a forward step that no member stored. | Every disk and clock reads as after a longer outage. To refuse such keys is to refuse all that expire in any power cut. [1](cut-after-a-step-ends-keys.md) |
| fixed | Keys expire early if the clocks step forward and a reboot of all undoes more than half of the step. | Such a key is refused. [1](reboot-undoes-most-of-a-step.md) |
| fixed | Before `upgrade finish`, a forward clock step and a reboot of all members, in either order, end keys early. | Such a key is refused. An owner that still runs release 5 or 6 keeps its rule. [1](step-and-reboot-before-the-finish-end-keys.md) |
| fixed | A key whose `EXAT` was worked out from slow clocks is gone in a backup, though the cluster still serves it. | A deadline that is still to come is restored as it was given. [1](backup-moves-an-old-deadline.md) |
| fixed | Cluster clients get each key once per node: with a hash-tag `SCAN` pattern, with cluster ports off (as after an upgrade), or if they were open when the ports were turned on. | Scans repeat keys, which `SCAN` allows. A sum is right or refused. [1](sums-repeat-keys-without-cluster-ports.md) |
| impossible | The rest: a client that read the slots before the ports were turned on. | Such a client asks client ports, with the bytes of a plain client. [1](sums-repeat-keys-without-cluster-ports.md) |
| fixed | A stock client's resend of a write or pipeline without ids applies it twice. Picking single fields from the JavaScript package's options makes such a client in silence. | For picked options, where the package can see them. [1](picked-options-lose-the-package.md) |
| impossible | The rest: a stock client's resend. | The nodes get the same bytes as from two clients that each write once. [1](stock-client-resends-a-pipeline.md) |
| impossible | A lease is held past its end, by the outage's length, after all members that hold it reboot. With slow clocks an expiry is late too. | No monotonic clock counted the outage, and to trust a wall clock could give a lease two holders. For expiries it is the early end, mirrored. [1](lease-late-without-all-rebooting.md) |
| impossible | Until it is converted from format 5, a lease ends late if the one member that did not reboot had missed a write. Conversion waits while a member is full. | Format 5 does not store whether that write was a renewal. Later formats do. [1](rival-before-the-cut-makes-a-lease-late.md) |
| impossible | If a key got its `EXAT` before the finish and the clocks step, a backup moves its deadline by the step, also after the conversion. | Format 5 stores a length and a deadline alike. [1](backup-moves-an-old-deadline.md) |
| impossible | With one of three nodes down, one wrong clock and a restart, an export stores the later deadline. | Nobody can tell which of two clocks is right, and the sooner deadline could lose the key. [1](wrong-clocks-that-are-left.md) |
| no bug | Lua's `math` differs from glibc by up to 3 units of the last bit. | There is no one value to match, and the manual excepts it. [1](lua-differs-in-last-digits.md) |
| no bug | Floors, first versions and scan cursors tell a user the highest deleted version in a slot, and up to 32 bits of others' key hashes. | The page on security states it. [1](floors-and-cursors-tell-of-other-keys.md) |
| fixed | One user can use up a node's connections, watches and script cache. `WATCH` and `REG.WAIT` escape its rate, and slow scripts and large replies count as small ones. | An owner's room for watches is still shared as it comes, and a rate counts no bytes. The manual says so. [1](one-user-takes-what-is-shared.md), [2](one-user-still-takes-all-connections.md) |
| no bug | Wrong passwords are not slowed down, data on disk is not encrypted, and all nodes share one key. `/metrics` names all users and prefixes. | The page on security states it. |
| no bug | A connection that loses a right, and has written without ids, stays open with its remaining rights until its pipeline ends. | The page on security states it. |
| open | A node stops when its ZFS, or Btrfs with a snapshot, is full. | A file of ballast, and staying up after the failed write, were weighed and not built. [1](full-btrfs-stops-the-nodes.md) |
| open | A damaged file that was set aside keeps the disk full until it is deleted by hand. | Its blank extents are given back. No safe way was found for the rest, which may be the last copy of something. [1](damaged-file-keeps-the-room.md) |
| open | Dozens of joins at once, with 50 nodes on under one core, take over a minute to settle. Writes wait up to 3 s. | Five attempts before that release brought it to about a minute. None was made since. [1](crowded-joins-never-settle.md) |
| fixed | Seeds 42068390, 42094500, 42124250 and 42190015 fail with refusals. | All four had the cause of [the scripts that new followers failed](new-followers-fail-others-scripts.md). [1](healed-seeds-are-refused.md) |
| impossible | Keys are overdue after a power cut with a member away or stepped clocks: `TRYAGAIN`, and subscribers are dropped. Unconverted keys are so for the outage's length, even with right clocks. | The key has ended in one of two histories that look the same, so it can only be refused. [1](wrong-clocks-that-are-left.md) |
| fixed | If the majority needs a member that is behind, scans, several-key transactions and bound keys wait for its whole catch-up. A rebooted member cannot vouch, so without room its slots stay down. | For transactions and bound keys. [1](transaction-waits-for-a-whole-catch-up.md) |
| open | The rest: scans, and members that have restarted or rebooted. | To vouch for each key of a page would be the catch-up itself, and was not tried. [1](transaction-waits-for-a-whole-catch-up.md) |
| impossible | A member beyond its disk's brim cannot stand in for a dead one, so those slots are down. | A write needs a majority of copies, and that disk has no room for one. [1](full-member-cannot-stand-in.md) |
| open | Small keys wait behind a large value on a narrow link if they share its slot. Tunnels, most forwards beyond 64 nodes, and links before the finish have no lane. | Two ways were weighed. The one that would work changes consensus, and was not built. [1](large-value-holds-up-its-slot.md) |
| impossible | A sound disk loses its vote until refilled: after a stall and a failed write; on a reboot just after a fast-clocked copy's note; or from the 17th start on a full XFS, with a `chown` or stall and a reboot. | The first leaves the same bytes and times as a restored backup. In the second, no node can store a note that comes just before the power fails. [1](false-sign-after-two-stalls.md), [2](original-reboots-below-a-note.md) |
| open | The rest: the full XFS. | Spare files cover 16 starts. Nothing was tried since that release. [1](full-xfs-clean-stop-leaves-no-proof.md) |
| fixed | Saturated cores, or a key that fills an uplink, bench sound nodes, for 80 s after three times. `status --wait` then fails. | For uplinks. [1](full-uplink-benches-a-sound-node.md) |
| not tried | The rest: saturated cores. |  |
| open | Under a flood of under 0.4 s of work, senders that give up after 100 ms get 3 to 5% answered in time. | To refuse after 80 ms helped them, but gave patient clients errors, and was not kept. [1](hasty-senders-get-nothing-in-time.md) |
| fixed | A backup of registers without ids that fill about 90% of memory does not fit an equal cluster with `--require-ids`. | It showed at 96%, and not at 90%. [1](backup-does-not-fit-its-own-cluster.md) |
| fixed | Moves can still fill nodes: a one-second restart of a leaving node releases its held slots, a release is never taken back, and the oldest hold ends after eight changes. | For a restart, and for joins and removals that clients outgrow. [1](restart-releases-a-held-removal.md), [2](moves-outlive-their-room.md) |
| fixed | The rest: the ninth hold, and a few kinds of move. | Those moves stop short of filling memory, but not a disk. [1](moves-outlive-their-room.md), [2](ninth-hold-ends-the-first.md) |
| fixed | `kubectl delete pod` can take a pod that the majority needs, and `helm rollback` past a change of `nodes` is not refused. Before Kubernetes 1.35, over five nodes can put a majority in one zone. | Zones still need Kubernetes 1.35, as the manual says. [1](kubernetes-takes-needed-pods.md) |
| fixed | A Python child can inherit a held lock and hang, if a credentials provider hangs for over 5 s during the fork. | A fork that bypasses `os.fork` cannot be refused, and goes on after 30 s. [1](fork-passes-a-hung-provider.md) |
| fixed | Behind a balancer, `FLUSHALL`, `REGRID` commands and a repeated `DBSIZE` stay a minute on a dead socket. | For what can be repeated. [1](admin-command-stays-on-a-dead-socket.md) |
| impossible | The rest: `FLUSHALL`, and commands that change the cluster. | A dead socket looks like a node at work, and these have no id under which a second could run. [1](admin-command-stays-on-a-dead-socket.md) |
| fixed | A client that writes past 4,096 unanswered commands or 32 MiB of replies before it reads hangs. A full 128 MiB node closed one that was reading large replies. | For the hang. [1](long-pipeline-hangs-its-writer.md) |
| not reproduced | The rest: the reader that was closed. | In 32 runs no connection was closed. [A like case](mixed-pipelines-get-readers-closed.md) was found later. [1](small-node-closes-a-reading-client.md) |
| fixed | One command of 16,384 keys at `rate=100` shuts its user out of that node for 164 s. A higher rate does not shorten that. | A higher rate shortens the debt. At an unchanged rate, the wait is what the rate means. [1](higher-rate-keeps-a-debt.md) |
| open | On starved cores, a write gets `UNKNOWN` as the disks fill. | Fourteen more runs did not show it, so it is untraced, and no fix was tried. [1](errors-as-disks-fill.md) |
| open | Light clients wait up to a second while many others make large values. | A smaller window for costly operations, and a higher price for their bytes, gained too little. [1](light-clients-while-memory-grows.md) |
| impossible | A pipeline of large reads outlasts the 1 s answer. | Replies come in order, so no error can overtake those under way. [1](large-reads-outlast-the-second.md) |
| open | The 1 s answer was not shown on full cores: 72 of 8.7 million took up to 1.43 s, and 21 in an overloaded run up to 4.4 s. | An earlier deadline on starved nodes gained nothing. [1](answers-outlast-the-second-on-full-cores.md) |
| open | Under overload or behind a narrow link, an id gets only errors and then `IDEXPIRED` (31 of 200), so its outcome is never learnt. | To stop the window while a link is jammed worked, but would let receipts fill the memory. [1](narrow-link-uses-up-the-window.md) |
| open | After most nodes' clocks were fast, or a client's was beside disputed clocks and full nodes, registers refuse right ids until true time catches up. | Some right ids must be refused, but not these. A gap under each horizon was built, and cost every register 12 bytes, so it was taken out. [1](fast-clocks-shut-out-right-ids.md) |
| fixed | Waiters are passed: a release after a hold of over a second wakes all (one passed twenty), and far or busy ones lose turns. | For waiters that the owner could time. [1](far-waiter-is-passed.md) |
| open | The rest: a far waiter whose lease changes before it is timed. | With today's requests it looks like a dead one. A word by which a client says that it did not wait was not built. [1](far-waiter-is-passed.md) |
| fixed | At the memory limit, deleting an absent key under an id gets `OOM`. With several keys a package says `UNKNOWN`. | Up to 105% of the limit. Beyond that its receipt would be growth. [1](full-node-refuses-a-delete-of-several.md) |
| fixed | A node stays over its budget after its cgroup's limit falls. A prefix that is mostly receipts uses a fifth more than is counted, and a flood passes its limit by up to 13 MiB. | For the cgroup, and most of the flood. [1](flood-passes-a-prefix-limit.md), [2](lowered-cgroup-limit-is-passed.md) |
| open | The rest: a flood passes the limit by more than a value for each node. | To count a write until all members have answered still let one run of ten pass. [1](flood-passes-a-prefix-limit.md) |
| open | The Python package loses 0.6% of alarms, and some signals during a fork. | Those in the package's own code are mended. The rest land in finalizers, and to see them the package would have to replace the program's handlers. [1](python-loses-an-alarm.md) |
| fixed | A slow stock subscriber falls far behind before states are skipped. | For the node's own buffer. [1](slow-subscriber-falls-behind.md) |
| impossible | The rest: the client's own buffers. | A client that queues messages sends the same packets as one that handles them. [1](slow-subscriber-falls-behind.md) |
| not reproduced | A key could end late if a wide node is paused in mid-step, or an owner's monotonic clock stood still. | An owner was paused 29 times: of 90,913 keys none was over 2 ms late. A standing monotonic clock was not tried. |
| not reproduced | Writes of a connection were reordered when channels folded at the finish (mended). The change from one channel to four has no such guard, and relies on TCP's order. | 3,596,000 pipelined writes stayed in order through an upgrade and its finish. |
| not reproduced | After a power cut with two emptied disks, the last slots resumed after 123 s. | Four runs took 7 to 11 s. |
| open | After a reboot beside a narrow member, 659 slots had no owner at the end. | It was reproduced. A fix was built, and taken out again untried. [1](reboots-beside-a-narrow-member-never-end.md) |
| not reproduced | A narrow uplink, or a round trip that jumps under large writes, gave other nodes' clients errors for 12 to 20 s. | One run each. Light clients had errors only in the second of a kill. After a jump to 100 ms, 22 of 109 large writes failed, which was not traced. |
| not reproduced | A mended uplink had no slots after 40 s; a narrow one left 1,666 slots ownerless for 10 s; with nodes 500 ms apart, one gave up its slots. | A mended uplink had its share within 5 s, twice. At 500 ms no node gave up slots. |
| not reproduced | `status` costs a fleet's node its slots, and joins fail reads. Errors on starved cores, with wrong clocks, behind large values or at a site's loss. | Only before that release: with 30 nodes, and under a light load. [1](errors-without-a-script.md) |
| not reproduced | A clean stop on saturated cores gave bystanders two `TRYAGAIN`s and an `UNKNOWN`; a pause gave one an error. | In 12 clean stops on two cores. |
| not reproduced | Behind heavy scripts a light `INCR` got `UNKNOWN`, and light clients waited 10 s. Writes of 1 MiB on one core gave up to 27 errors in 20 s. | One run each, behind 600 endless scripts and with large writes on one core: no error. |
| not reproduced | Where thousands of slots keep failing, those late in the queue seldom campaign. A refilled node beside saturated owners is taken for late. | A refilled node had its share after 2 s under load. Thousands of failing slots were not produced. |
| fixed | Three of nine exports gave up, three at a time under faults. `backup schedule --user` does not warn that it saves only that user's keys. | The causes of giving up were found by reading. A new run gave 104 right exports of 104, under 15 faults. [1](team-with-a-rate-cannot-export.md), [2](schedule-counts-a-part-for-the-whole.md) |
| fixed | Behind a balancer, a Go `Watch` took over 20 s to start, and node-redis's cluster client waited out a freeze. A new connection's scout takes a cut-off node for sound. | For Go. [1](go-watch-behind-a-balancer-is-blind.md) |
| not tried | The rest: node-redis, and the scout. |  |
| not reproduced | `bench zones` counts one to three attempts as `broken`, with no fault. | None in three runs. |
| not reproduced | A pipeline of an ioredis `Cluster` that had ended never returned. | An ended cluster's pipeline returned. One that never connected hangs without the package too. |
| not reproduced | A thawed node often cuts a new link, which doubles its probation; the 10 s hand-back that was reported did not recur. | Four thaws doubled the probation once each. |
| fixed | Chaos gives a needed `resume` 60 s, not 3. | Put back: it has 3 s. [1](../chaos-features.md#two-loosened-tests) |
| fixed | The simulator's randomly lossy owner may take 10 s to lose its slots, not 2. The old story passed 110 seeds of 120. | Put back: 2 s, with the seeds that it had. Of 240 other runs, 6 took up to 2.3 s. [1](lossy-owner-keeps-its-slots.md) |
| not put back | The simulator's last check waits for pending leaps of time and held-up closes. | Both are faults that are still going on, and the limit of 15 s includes the waits. The wait was narrowed to frames that can still arrive. [1](simulator-awaits-a-closed-link.md) |
| not put back | `stopGrace` went from 15 s to 30 s. | The old limit was wrong: the manual and the unit allow 30 s, since a stop waits up to 20 s for a pipeline. [1](stop-is-killed-while-it-drains.md) |
| not put back | `TestNothingThatAWriterDoesStopsBackups` demands a refusal and `--after 0`, not an unasked import. | No import can take such a file unasked and never lower a token. [1](high-versions-still-lower-tokens.md) |
| not put back | `TestAWriteKeepsTheOutageOpenWhileTheClocksDenyIt` runs only in format 5. Format 6 refuses the key where 5 ended it on time. | To end the key on time would end others early. Since [a later fix](step-and-reboot-before-the-finish-end-keys.md), the test demands the refusal in format 5 too. [1](wrong-clocks-that-are-left.md) |
| not put back | Three known-bug scripts were retired though they cannot pass: `lease-late-without-all-rebooting`, `step-after-a-cut-ends-keys` and `stock-client-resends-a-write`. | They demand what was shown to be impossible. |
| fixed | `upgradeAndGoBack` no longer shows a refusal in a cluster that could have changed its map. Crowded joins have no passing end-to-end test. | Put back for the finish, as a new test. Crowded joins have a test with 20 nodes, which asks only that they settle; 50 [settle late](crowded-joins-never-settle.md). [1](../chaos-features.md#two-loosened-tests) |
| fixed | Stories run with four shards. With sixteen, at least four on the pace of takeovers, hand-overs and catch-ups failed. | Put back: those stories run with 1, 4 and 16 shards. [1](../simulator.md#stories-with-other-seeds-and-shards), [2](stories-fail-with-sixteen-shards.md) |
| no bug | `failed-write-leaves-a-false-sign` cannot make its write fail. Builds without the counting of undos, or without `MayLink`, passed the real-node checks. | The project's own checks can fail: three tests of `cluster` do if `MayLink` allows all, and "an undo that keeps no clock" is a planted mistake. The script was a tester's, is not in the project, and was not mended. No check on real nodes was added. |
| fixed | Tests skip without root, XFS, Valkey 9, Chromium, client libraries or an earlier release's build. One planted-bug test skips under `-race`. | In CI a missing tool fails its test. [1](missing-tool-skips-in-ci.md) |
| not put back | The rest: root, a kernel's features, the history, and `-race`. | These still skip. The planted bugs run without the race detector. [1](missing-tool-skips-in-ci.md) |
| not reproduced | Commits after 9701a92e, above all 4e58afe9 (late frames on folded channels) and 075888d5 (an empty backlog takes any operation). | Recorded runs broke no promise. |
| not reproduced | Fixes by the testers who found the bugs: rates on many keys, `CLIENT CAPA keywise`, a taken cluster port, clock anchors, and kept permits. | One short run of each held. Clock anchors were not tried. |
| not reproduced | `serve` re-executes for timer slack, workers link to `runtime.goyield`, and the Python package wraps `os.fork`. The last reread covered only part of 477 files. | Python's part held in 776 forks. The rest was not tried. |
| fixed | The simulator has no `TICKET` or prefix limits, and chaos has no change of the replicas. | The simulator has `--shops` and `--squeeze`, and fault runs change the replicas. [1](../chaos-features.md), [2](../simulator.md) |
| not reproduced | On the release's build: upgrade steps 1, 2, 6 and 7, packages, rights, lines, prefix and size limits, most clocks wrong, overdue keys, outages beyond the retry window, a deleted data file, changes of the replicas, over 18 nodes. | Only upgrades, lines, changes of the replicas, and 24 and 72 nodes were checked. |
| fixed | Old snapshots across a growth of the replicas, and a growth without the operator's word. | Trying it showed a bug. [1](two-snapshots-serve-after-a-growth.md) |
| not reproduced | Imports under partitions, power cuts or wrong clocks; a TLS source; the packages' waiters under real faults. | Only a TLS source, interrupted imports and a slow clock were tried. The last gave [a find](import-beside-a-slow-clock-lowers-tokens.md). |
| not reproduced | Transactions under wrong clocks or a change of the replicas; the packages' following of prefixes; a prefix at its limit of keys. | Transactions held under wrong clocks. A full prefix gave [a find](full-prefix-ends-its-followers.md). |
| not tried | Real libraries against `MOVED`; collections that shrink at full memory; Jedis, Lettuce and mapped ports. Java and .NET examples never ran on their clients. | No node says `MOVED` any more, and shrinking [is mended](full-node-refuses-a-delete-of-several.md). The clients for Java and .NET could not be run. |
| not tried | Real reverts with TLS, under load or on KVM. `vmclock` has never run on a hypervisor. | It needs a hypervisor. |
| not tried | A real cgroup, over 100 MB a node, partitions during a held change, over eight holds, and 16 real cores. | [Over eight holds](ninth-hold-ends-the-first.md) were a bug. |
| not tried | The Helm chart with a kubelet, scheduler or real volumes; the image's build; systemd units; the dashboard in Grafana. | It needs a container engine, systemd and Grafana. |
| fixed | [Renames closed the followers of a full prefix](full-prefix-ends-its-followers.md) | [The rest](renames-end-a-full-prefixs-followers.md) was mended later. |
| fixed | [A repeat with an option in another case got `IDREUSED`](respelt-option-gets-idreused.md) | [The rest](reordered-options-get-idreused.md) was mended later. |
| impossible | [A key stayed overdue though it was written after the finish](written-key-stays-overdue-after-the-finish.md) | A write cannot tell an outage from a step of the clocks. The manual was wrong. |
| impossible | [ioredis lists nothing while it reconnects](ioredis-lists-nothing-while-it-reconnects.md) | An empty list asks no node, and the first addresses are asked with a plain client's bytes. |
| fixed | [With one primary shown, redis-py died with it or counted twice, and a dead one was named for all slots](sums-repeat-keys-without-cluster-ports.md) | By undoing the fix that caused them. It has no test of its own. |
| fixed | [An `EXPIRE` after a saved write was refused](expire-after-a-write-is-refused.md) | By undoing the fix that caused it. |
| open | [A hot document stalls a JavaScript client](hot-document-stalls-a-js-client.md) | To let writes pass reads while the client is behind lost data, and was undone. Ids for larger reads mend it in part. |
| fixed | [A hurried JavaScript pipeline deleted what it had not read](hot-document-stalls-a-js-client.md) | By undoing the fix that caused it. It has no test of its own. |
| fixed | [A majority that needed a crowded member never served](crowded-majority-never-serves-again.md) | From the finish on. |
| open | [The rest: a collection that was rewritten before the finish](crowded-majority-never-serves-again.md) | The fix needs a header that release 6 cannot read. Two other ways were rejected. |
| impossible | [The rest: its connection ends before `EXEC`](nameless-ioredis-loses-its-watch.md) | The nodes get the same bytes as from another client's transaction that needs no guard. |
| fixed | [A client's fast clock filled the memory](outage-shortens-the-window-beside-a-fast-client.md) | By undoing the fix that caused it. |
| impossible | [A refused `WATCH` aborts the next transaction on a pooled connection](refused-watch-aborts-the-next-caller.md) | The node gets the same bytes from a caller that ignores the refusal, and must refuse that one. |
| fixed | [A second listener of node-redis gets no listing](second-listener-gets-no-listing.md) | In the package. |
| impossible | [The rest: a stock client](second-listener-gets-no-listing.md) | It sends the same bytes with one listener as with two. |
| open | [A stock ioredis stays with one node](ioredis-stays-with-one-node.md) | It is the cost of keeping its `WATCH`. To show the other nodes as replicas was weighed, and would lose that. |
| open | [The rest: a disk that cannot hold the collection twice](upgraded-node-never-catches-up.md) | To make room, a member needs a word that release 6 never gives. Release 6 itself fills its disk there. |
| no bug | [A resent read falls behind its pipeline's release](resent-read-falls-behind-a-release.md) | Different keys are not ordered. |
| fixed | [Long pipelines of writes and large reads get their readers closed](mixed-pipelines-get-readers-closed.md) | For most cases. |
| open | [At a user's rate, a pipeline deletes items that it failed to read](package-deletes-unread-at-a-rate.md) | A fix was built, and taken out again untried. |
| open | [A stock ioredis `Cluster` with a sharded subscription forgets its patterns](stock-cluster-with-ssubscribe-forgets.md) | The rest of a fixed bug. No fix was tried for it. |
| open | [Eleven fresh seeds of the simulator fail](fresh-seeds-fail.md) | Some were traced in part. No fix was tried. |
| open | [`resume` left a few slots down](resume-leaves-slots-down.md) | A fix passed the script twice, and was left out with its safety unchecked. |
| open | [A stock ioredis loses its prefix in an outage](stock-ioredis-loses-its-prefix-in-an-outage.md) | No fix was tried. |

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

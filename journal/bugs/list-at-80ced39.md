# The known bugs at 80ced39

This is the list whose rows the files here cite, as it stood at that release. Testers, which were models, made it. The names are those of their scripts,
which are not part of the project; most have a file of the same name here. [README.md](README.md) says what is still open.

## CI

| # | What happens | Shown by |
|--:|---|---|
| 1 | `TestTheBufferOfALongTLSRecordCounts` gets a broken pipe: 7 of 200 runs on three cores, 64 of 200 on one. It failed two stages of one `.ci/run`. By reading, the node closes the connection, as the test wants, while the test is still writing. | |
| 2 | `TestCases/node-redis-cluster/address-map` failed CI. One way for it to fail: its proxies take a port that an ended case still dials. **Also**, the lint and clients stages run `npm ci` in `clients/javascript` at the same time, and Go's linter reads its `node_modules`. That failed 2 of 2 runs in a used checkout, and 0 of 2 in fresh ones. | |
| 3 | Fixes in work that CI had refused, and that 80ced39 therefore lacks. | |

## The server and its tools: lost data and wrong answers

| # | What happens | Script |
|--:|---|---|
| 4 | Replacing disks one at a time, as the manual says, lost 56 of 3,000 keys. `/readyz` says 200 while a dead newcomer holds up moves. | `readyz-forgets-the-old-disks-slots` |
| 5 | After an `init` that was cut short, a much later one makes slots that lost their majority serve as empty. Status advises it. | `late-init-revives-lost-slots-as-empty` |
| 6 | An id runs twice when it is repeated as `lane:micros`, as the manual advises. | `finished-id-runs-twice`, `other-spelling-runs-an-id-twice` |
| 7 | An id runs after `NOTAPPLIED`, with no fault. A write that ran gets `NOTAPPLIED`. | `resolved-id-runs`, `resolve-denies-a-write-that-ran` |
| 8 | SIGTERM cuts a pipeline of writes without ids, and stock go-redis applies 121,000 of 200,000 twice. | `sigterm-cuts-a-long-pipeline`, `sigterm-cuts-a-slow-pipeline` |
| 9 | A disk's original counts again after its copy has replaced it, and `resume` loses a write with no disk harmed. | `superseded-original-counts-again` |
| 10 | By default, four of five go on after a power cut, and lose a write with three disks intact: two reverted volumes, two overwritten files, or a zeroed sector on two disks. The last also loses it after `resume`. | `two-reverted-volumes-lose-a-write`, `overwritten-data-file-hides`, `zeroed-sector-passes-for-torn`, `zeroed-sector-lost-after-resume` |
| 11 | One reverted disk from a time when the slot had one member forks it, and overwrites the sound nodes. By reading, so can two from a three-member time. | `one-member-snapshot-forks` |
| 12 | `resume --automatic strict` succeeds and is then forgotten, on full disks or by absent nodes, and a write is lost. | `full-disks-forget-strict`, `strict-unknown-to-absent-nodes` |
| 13 | Nodes that were declared lost, and have full disks, serve a second history. | `full-lost-nodes-serve-stale` |
| 14 | Two nodes start before their volumes are mounted. Their stale joins then replace the sound disks, and status advises emptying one that is needed. | `stopped-newcomer-replaces-a-sound-disk` |
| 15 | A data file that is deleted under a running node goes unnoticed, and writes are acknowledged that no disk holds. | `deleted-data-file-goes-unnoticed` |
| 16 | A bare `TRYAGAIN` makes stock go-redis run a pipeline's `INCR` four times. | `refusal-makes-stock-clients-repeat` |
| 17 | A refused `MULTI` runs its steps, and the caller gets `NOPERM`. | `refused-multi-runs-its-steps` |
| 18 | Restoring a backup that was imported before repeats fencing tokens. | `second-restore-repeats-tokens` |
| 19 | A flipped bit changes a value in silence: in an export, or on a peer link without TLS. | `damaged-export-is-imported`, `flipped-peer-bit-is-served` |
| 20 | Expired keys are served: a hot key's expiry slips 1 to 3 ms a second with no fault; one slow clock with a node down adds an hour; after a power cut they last while a member is away. A pause makes leases late by its length. | `hot-key-expires-late`, `one-slow-clock-prolongs-exat`, `expired-key-served-while-one-is-away`, `expired-key-served-after-resume`, `lease-late-after-a-pause` |
| 21 | With one replica, a restart at a new address drops fresh receipts. | `moved-node-drops-receipts` |
| 22 | A `recover` that is repeated says that nothing was lost. | `repeated-recover-denies-the-loss` |
| 23 | After a refused `WATCH`, `EXEC` answers nil, even for an id that has run. `REG.WAIT` says "no change" early when its node stops. | `failed-watch-gives-nil`, `wait-returns-early` |

## The clients: lost, doubled, swapped and stale

| # | What happens | Script |
|--:|---|---|
| 24 | ioredis loses its `WATCH`, and `EXEC` overwrites a confirmed write: in cluster mode after one node's death, or beside a subscription. | `ioredis-cluster-loses-its-watch`, `ioredis-subscriber-loses-its-watch` |
| 25 | Go's `Update` makes a key with the expiry of one that was deleted, and the value vanishes. No fault. | `go-update-revives-an-expiry` |
| 26 | A JavaScript `duplicate` for another cluster writes to the first one. One for a reader becomes the writer at a failover. | `duplicate-writes-to-the-other-cluster`, `duplicate-changes-user-at-failover` |
| 27 | Writes count twice: an ioredis `duplicate` with `socketTimeout`; go-redis in full duplex during a change of password. Seen without a script: a script's error text made wrapped redis-py run a pipeline four times. | `ioredis-duplicate-repeats-writes`, `goredis-full-duplex-repeats-writes` |
| 28 | A write gets an error that means "never", and takes effect. | `ioredis-timeout-hides-a-write`, `asyncio-pipeline-fails-but-ran`, `goredis-cluster-deadline-hides-writes` |
| 29 | Two writes of one key swap, with no fault. | `goredis-cluster-reorders-once`, `ioredis-cluster-reorders-reg`, `registers-overtake-auto-pipelining` |
| 30 | Go's `Eval` and `QuotaUntil` ignore `IfVersion`, `TTL` and `Max`. | `go-eval-ignores-options` |
| 31 | Go's `Acquire` returns, with no error, a lease that a rival holds. | `go-acquire-returns-a-lost-lease` |
| 32 | Watchers keep an old value: in silence on a cut-off node or through go-redis's `Channel`, and for good after a reconnection with over 1,023 keys. | `go-watch-stays-on-cut-off-node`, `listener-stays-on-cut-off-node`, `large-subscriber-never-returns`, `goredis-subscriber-drops-its-keys`, `goredis-channel-stale-in-silence` |

## The clients: hangs and other promises

| # | What happens | Script |
|--:|---|---|
| 33 | After one client's crash a free lease is never granted again. A closed client leaves its ticket. | `dead-waiter-blocks-a-free-lease`, `go-waiter-leaves-its-ticket` |
| 34 | Waiters that give up leave the lease granted to nobody, over and over. Waiters fill go-redis's pool, and holders lose their leases. | `go-acquire-abandons-its-grant`, `goredis-waiters-starve-the-holder` |
| 35 | redis-py's cluster clients cannot `WATCH` at all. **Mending only that uncovers a lost update.** | `redis-py-cluster-cannot-watch` |
| 36 | go-redis replays a retired password for good. **Mending only that widens 27.** | `goredis-keeps-a-retired-password` |
| 37 | With default settings every write fails when replies take 2 s, and in go-redis from 1.1 s. The suite's case passes only by a timeout of 30 s. The last script's control has also failed, so the bug needs no second address. | `slow-replies-fail-at-default-timeout`, `goredis-fails-on-a-slow-network`, `go-fails-on-a-slow-network` |
| 38 | One node's death closes the caller's own ids. A refused `WATCH` aborts a later transaction on its pooled connection. | `goredis-closes-the-callers-ids`, `goredis-refused-watch-aborts-others` |
| 39 | Clients stay on a dead or frozen node: behind `DBSIZE` for a minute; before their first command for good; in a new `Watch` for 5 s. Watches end at a full node. | `dbsize-holds-client-on-frozen-node`, `connected-client-knows-no-other-node`, `go-watch-waits-for-a-dead-machine`, `go-watch-dies-at-a-full-node` |
| 40 | Time limits are not kept, and a script's bare `TRYAGAIN` is retried. The Python and go-redis packages refuse `ACL WHOAMI`, and Python's `WATCH k k`. | `go-call-outlasts-retry-for`, `goredis-wait-outlasts-read-timeout`, `script-error-is-retried` |

## The server and its tools: crashes, hangs and other promises

| # | What happens | Script |
|--:|---|---|
| 41 | A catch-up of large values over a limited link is not done in 100 s, and with another node down stops every slot. Seen with three nodes, from 8 to about 250 Mbit/s. | `narrow-link-stops-the-cluster`, `narrow-link-never-catches-up` |
| 42 | Memory passes `--max-memory`: by unfinished TLS handshakes, **which need no password**; by stalled subscribers, which killed a node; by rewrites of 1 MiB; by open transactions. | `tls-strangers-pass-max-memory`, `stalled-subscribers-pass-max-memory`, `large-rewrites-pass-max-memory`, `open-transactions-pass-max-memory` |
| 43 | A log that is not read, and wrong passwords, hang every node past SIGTERM. | `stalled-log-hangs-the-node` |
| 44 | Sound disks are taken for old ones, and the cluster stays down: after a failed write, a `chmod`, a refill beside a pending move, or a kill during a start. | `failed-write-leaves-a-false-sign`, `chmod-takes-sound-disks-out`, `refilled-disk-keeps-its-sign`, `kill-during-start-loses-the-vote` |
| 45 | A slot is never served again after disk errors and damage. It may be 44. | `go run ./internal/check/sim/simulate --from 730078561 --count 1 --trace` |
| 46 | Full disks wedge nodes: a restart on XFS; a small disk even after all keys are deleted; `node remove --lost`. | `xfs-restart-loses-the-reserve`, `small-disk-stuck-after-deletes`, `full-disks-refuse-lost` |
| 47 | A backup of a cluster that is 88% full, or perhaps 80%, cannot be restored into one like it. Tokens are then not raised either. | `backup-does-not-fit-its-own-cluster` |
| 48 | Our own client cannot delete on a full node. | `own-client-cannot-delete-when-full` |
| 49 | One hung disk blocks `node remove` and all repair. `recover` puts slots on a lost node. A failed `upgrade finish` leaves the old release with a map that it cannot change. | `hung-disk-blocks-remove-and-repair`, `recover-refounds-slots-on-a-lost-node`, `failed-finish-wedges-the-way-back` |
| 50 | One fast machine, with a node down, makes whole slots refuse every id for an hour. | `one-fast-machine-closes-slots` |
| 51 | A one-line script stalls the cluster for 0.9 to 1.8 s. Half-sent HTTP requests shut out `/healthz`. | `script-numeral-stalls-the-cluster`, `half-sent-http-shuts-out-probes` |
| 52 | After reboots, leases end late by the idle time before the outage, and by the outage itself. The promise was reworded for this. The second part may have no fix. | `lease-late-by-idle-time`, `lease-late-without-all-rebooting` |
| 53 | Stalled disks: one gives errors at the sound nodes; one hangs a node of one core; a majority makes refusals slow, `WATCH` late, and subscribers close late. | `stall-during-hand-back`, `one-core-node-hangs-with-its-disk`, `stalled-majority-refuses-slowly`, `watch-restarts-the-second`, `subscriber-closed-late` |
| 54 | "Answered within 1 s" and "refuses at once" are not always kept in storms, and fault runs only count that. Not traced; one storm of 14 million commands on a quiet machine had none. | `regrid chaos --rate 300000 --callers 4096`; journal/fault-checking.md |
| 55 | Room is not given back: after deletes, or by a damaged file. A full marker tmpfs stops the start. A few UUIDs pin all of a key's receipts. | `spare-room-is-not-returned`, `damaged-file-keeps-the-room`, `full-marker-dir-stops-the-start`, `uuids-pin-lane-receipts` |
| 56 | Small: status counts about 5,000 of 16,384 ownerless slots (an earlier tester's script, with no control or report), and advises a rolling upgrade from releases that need a full stop; a write of the largest size is "malformed" except at its owner; an urgent byte stalls its connection. | `status-undercounts-outage`, `largest-transaction-malformed`, `urgent-byte-stalls-a-connection` |

## Without a script

These were reports that nobody had reproduced.

| # | What happens | Source |
|--:|---|---|
| 57 | Until `upgrade finish`, a damaged last commit passes for torn, a stalled write leaves a false sign, and nodes of 8df9e75 keep their split brain. | |
| 58 | A plain expiry ends early by the drift of clocks, and an `EXAT` by their error. The simulator's check was changed, not the system. By reading, `SCAN` omits an expired key that a read can then find. | |
| 59 | Seen once: `/readyz` is 200 with two members left. By reading: it counts learners as sound; notes reveal nothing beside a stalled move; `recover` at a node that missed `finish` lowers the map's format; `withdraw` cuts pipelines. | |
| 60 | Losses that the manual only warns of, for which no fix may exist: a stock client resends a slow pipeline without ids; a virtual machine is reverted with its memory; an operator empties a needed disk. | |
| 61 | After the client's machine is suspended, the Go client shows a lease as held, since its clock stopped. The packages were not checked. | |
| 62 | By reading: a node-redis cluster's refresh, and its `rejectInFlight`, fail writes with no id. `duplicate` in a bundle, and go-redis with Sentinel, lose their ids in silence. `Update` and cancelled calls leave no id to resolve. The packages keep the id of a refused write. | |
| 63 | A sound disk loses its vote after two stalls, a wrong clock, or a reboot just after it replaced its copy. Slots that need a permit wait while any node of the cluster is down. `resume` can be blocked by an emptied directory. The arena panics when it gets no memory. | |
| 64 | Large or crowded clusters: 200 nodes on few cores never settle; one register through 1,000 nodes collapsed once; `status` costs a node its slots; a slot is refused for seconds after it is back; joins fail reads. | |
| 65 | Errors or long waits with no fault, or with one: while sharding; on starved cores; as disks fill; with wrong clocks or packet loss; when a spared member or a huge register is needed; behind large values; when a site is lost; beside 60,000 idle watches. | |
| 66 | In storms a subscriber was 7.7 s behind with no error. Light clients are not spared while memory grows fast. Data and connections can take the same room within a second. | |
| 67 | `REG.FLOOR`, first versions and cursors tell a user a little about others' keys. `creds --renew` as root makes `node.key` root's. A node cannot start on 16 KiB sectors. Lua differs from Valkey in last digits. | |

## Fault tests that were loosened, and pages that disagree

| # | Where | What |
|--:|---|---|
| 68 | 39b8c52, `chaos/faults_files.go` | The restore also overwrites `pulse`, which hides 10. |
| 69 | 150bd6b, 9ba09ef, 3075fbe, 256253f, ec0d83c, `sim/disks.go`, `sim/verdict.go` | Failing seeds were met by changing the model or the verdict, among them 110447273. |
| 70 | 4fd37d9, 3606e29, ad8fb91, 75e493b | Deadline tests were narrowed; 40% of reads may fail in a failover; 8 moves became 64; a starved key passes the audit. The other way round, `regrid chaos` may fail a correct server, which is a risk to CI. |
| 71 | `test/clients/suite/suite_test.go` | Four cases are left out for some clients, though the specification says that all run all. `lease-waits-in-line` was relaxed after it failed. |
| 72 | The manual | Sixteen places where pages contradict each other, and nine where they promise less than the project set out to. |

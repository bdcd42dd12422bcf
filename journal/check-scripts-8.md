# Old scripts, formats and the upgrade, before release 8

By a model that wrote none of the code, but for the one fix below. The machine was shared with other work, and the checks had six of its cores. The runners are not in the repository.

**No check lost a write or got a wrong answer.** They found these:

| Find | State |
|---|---|
| On a slow network, [the go-redis package failed its second call](bugs/slow-network-fails-the-second-call.md) | Mended in 835fd4d0 |
| Busy nodes on crowded cores [take each other's slots](bugs/crowded-nodes-unseat-each-other.md) | Open, as in release 7 |
| A hot key behind narrow links [is served unevenly](bugs/fan-in-is-unsteady-again.md) | **Open, and probably a regression** |
| `regrid chaos --previous-binary` cannot start with `--tls`, since release 7 refuses the rule `script=` of one of its users | Mended: such a run leaves those users out, and passed. No test starts it. |

## The testers' scripts

These are all the scripts that have ever shown a bug. None had been run as a whole since release 7. Each had its own network, mounts and process ids, and up to twelve ran at once, the longest first.
A failure was repeated alone. If it failed again, and no stated change explained that, it was run on 8cf0c54d.

| Build | Run | Passed | Passed only alone | Outdated, or a stated limit | Failed |
|---|--:|--:|--:|--:|--:|
| fc6a2950 | 318 | 296 | 2 | 19 | 1 |
| 7c81648c | 318 | 295 | 3 | 19 | 1 |

That took 15 minutes on six cores, and 8 on twelve, where 26 at once filled the disk for a while. The failure is that of the crowded cores. Controls were not run. An earlier pass, on 561ce09a, showed the regression. It also had seven false alarms from starved cores, of which six passed alone, and the seventh on fc6a2950.

Nine more scripts need running nodes of release 5 or 3, and no longer apply. `fan-in-storm` was run apart, and passed once in three. `refill-slows-the-peak` needs the whole machine, and **was not run**.

Two steps from the changelog had to be taken for the scripts' own programs. Those that use the go-redis package got a `replace` for the main module. Thirteen call `New` in place of `ExactlyOnce`.

### Those that are outdated, or show a limit

These are twenty, of which `script-stalls-the-cluster` failed only in the earlier pass. Eight have a new form, and all of those passed. Their loads and timing are unchanged.

| Script | Why it fails | The new form |
|---|---|---|
| `script-stalls-the-cluster`, `script-numeral-stalls-the-cluster` | A long script now [runs in slices](long-scripts.md), for up to 0.4 s. | Their limits of 0.25 and 0.1 s hold for a bystander, which may get no error. The script must end within a second. |
| `k26-one-user-takes-what-is-shared` | A new connection that meets a limit on subscriptions [is now closed](subscribing-in-an-outage.md). | The greedy user has a connection for each prefix. The other must still be served. |
| `recover-shows-half-a-transaction` | `recover` now exits with 1. | The slot must then refuse reads, and the output must name `--torn`. |
| `late-give-back-refills-the-next-period` | `GiveBack` names a booking. | It books the units. |
| `promo-recipe-oversells` | The recipe has changed. | It calls today's. |
| `rollout-takes-the-third-pod` | The manifest is gone. | It reads the chart's output. |
| `goredis-options-hide-a-callers-id` | Release 7 removed `ExactlyOnce`, for that very bug. | It calls `New`, as its control did. |

| Script | Why it has no new form |
|---|---|
| `goredis-copy-sends-the-password-in-the-clear` | Without `ExactlyOnce` there are no such options to copy. |
| `php-example-fails-at-a-kill` | The class is gone. PHP now uses the agent, as `test/clients/php` does. |
| `released-package-follows-a-prefix-in-silence`, and its twin for go-redis | They use the packages of release 5, which the changelog says to upgrade first. |
| `stock-clients-never-come-back` | It is [a known issue](bugs/ioredis-stays-with-one-node.md), and fails on 8cf0c54d too. |
| `k25-floors-and-cursors-tell-of-other-keys`, `k27-guesses-disks-and-metrics-are-open`, `k28-connection-outlives-a-lost-right`, `lease-late-without-all-rebooting`, `cluster-scan-repeats-every-key` | Each shows a limit or a choice that release 7 had too. |
| `delete-of-an-absent-key-stops-a-full-slot`, `failed-write-leaves-a-false-sign` | They have not been able to set their scenes since [release 7](bugs/delete-of-an-absent-key-stops-a-full-slot.md) and [release 5](check-release.md). |

## The seven formats

Builds of 7b7b6a5, cc079a9, 8df9e75, 80ced39, ed15fc2, f835d525 and 8cf0c54d each ran five nodes, and stored about 5,300 keys of up to 1 MiB, a lease, an expiry and a receipt. The last two also stored collections.
One node missed the last writes. Then that release made a backup, and all its nodes were killed.

This release opened all seven sets of directories. Every value and version was as before, the receipt gave its reply, and the lease took its token. So it was after `upgrade finish` and another kill of all. Each backup was imported whole into a new cluster.

The 17 fixtures of `test/e2e/testdata` were also made anew by those builds, and their tests passed.

## The upgrade from 8cf0c54d

These ran on 561ce09a with the fix above, once each.

| Run | Load | Result |
|---|---|---|
| Five nodes restart in turn as the manual says, all go back, all come forward, and finish | Transactions with plain writes just behind them, from the Go clients of both releases, against an exact model. After the finish, also release 7's `bench transfers`. | 2.5 million calls with no error; the slowest took 159 ms |
| The same by kills, each while another node was frozen. Six times all five were killed, three of them frozen first, and started on the other release. | The same | 3.1 million with no error; the slowest took 4.8 s |
| 42 faults that tear transactions, among them changes of release by kills and power cuts, and a finish without one node | A tester's recorder, with a replay on Valkey, exports, leases and followers | 1.8 million commands, no violation |
| 23 kills, pauses and cuts, and the finish | Pipelines of release 7's packages for redis-py, ioredis, node-redis and go-redis | 24,853 were right, and 22 ended in doubt |
| `regrid chaos --previous-binary --tls` | Its own | 32 faults, 1.4 million commands, no breach. 50 answers were late, all for lack of CPU. |

**Spent undos** are stored before the finish. So the second run was repeated on fc6a2950, with a build of release 7 that notes each one that it reads. It noted 3,563, and all 5.1 million answers were right.
A wrong balance that was planted at the end of that run was caught. The new mark in prepares is sent only by `recover`, which these runs leave to `TestRecoverWorksBesideASurvivorOfRelease7`.

All the checks of formats and of the upgrade passed again on 7c81648c, but for `regrid chaos`, which passed on b18bcfbc without `--tls`.

## Ways to install

On 835fd4d0, `bench peak` ran from a fresh clone, from the release archive with the checkout deleted, and from a shallow clone of a `file://` URL. On six cores it offers 40,000 operations a second.
Each run checked 3.0 million answers, with none wrong, and the highest p99 was 13 to 14 ms.

`go install`, `regrid dev` and the README's Python example work in the clone. The archive's source builds. A Go program takes the client from the archive, and from a git URL, as `docs/clients.md` says.
Those passed again on 7c81648c or b18bcfbc. The README's `go test` in a fresh clone was stopped after nine minutes, with nine packages passed and none failed, so it is **not shown** here.

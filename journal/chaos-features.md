# Fault runs in which features meet

Most bugs of f835d525 lay where two features meet, and `regrid chaos` used few features. A model added the checks below, and made all the runs.

## What was added

| Check | How it knows the answer |
|---|---|
| `BOUND` and `IFLEASE` | One caller alone uses a lease and six keys. It also sends stale tokens, renames bound keys, and reads while a short lease runs out. |
| Followers of keys, and of prefixes with and without a hash tag | Each alone writes what it follows, so it has every state. Some hang up unread, and an eighth of the values have 20 KB. |
| A user with limited rights | It draws the keys of 24 commands from its own, one that it may read, and a hidden one, all in one slot. |
| `full-memory`, `full-prefix` | Values are stored until one gets `OOM`, and again before each delete or pop. A node is killed at the limit. The other callers go on, and an `OOM` counts as a refusal in their histories. |
| `configure` | The replicas and the retry window change and change back, each time beside a kill. Then every slot must serve without one node of three, or two of five. |
| `restore` | Sixteen writers note each state that they pass through during an export. In the second cluster, each one's keys must be in one of those states. Idle keys and cold registers must be equal, the latter with their versions. |

Budgets came later. Two callers each keep two budgets in different slots with the manual's scripts, and know every balance, trail and outbox. Their relay has no ids, and dies before one removal in three. With `--tls` they spend as a user that has only the listed script, and try nine ways round it.
Five planted bugs are caught: a user that is not confined, an overdraft, a lost entry, a lost transfer and a doubled one. The simulator has no budgets: it has no logins, and the rest is scripts on keys of one slot.

## What each has caught on real nodes

One run each, with seed 1, on three nodes but for `configure`.

| Check | Nodes | Result |
|---|---|---|
| `full-memory` | f835d525 | `DEL` of an absent and two present keys got `OOM`, as in [this bug](bugs/full-node-refuses-a-delete-of-several.md). |
| `full-prefix` | f835d525 | `ZPOPMIN` got `OOM`. |
| `restore` | f835d525 | A lease's keys, in the slot of several pages, had a state that they never had together. |
| Followers | f835d525 | A node died in `Watcher.Next`, with no fault. |
| Rights | f835d525 | The user restored a key with a version that raises the others'. |
| `BOUND` | `FollowLease` asks only whether some token holds the lease | Bound keys came back with the next holder, within 8 s. |
| `IFLEASE` | `tie` takes any token | Stale tokens wrote, within 6 s. |
| `configure` | A rise of the replicas plans no new layout | Not healthy after two minutes. |
| `configure` | Moves have no joint header | **Not caught**, in 321,582 commands. That takes a race which the simulator and the search do find. |

In the tests, the load's fake server has none of these features. So a proxy before one real node plants the bugs: nine in leases, messages and rights, and three at a limit, beside a limit that is missing. Three more take lines out of an export. For `configure`, a command confirms and changes nothing.

## What depends on time

- A missed message looks like a late one. It counts as missed once the same node has answered 1,000 reads of the key in a row, 20 ms apart, and a `PING` on the subscription after each.
- `OOM` stays lawful for a minute after a limit has been lifted.
- A delete with an id must get `OOM` three times in a row, with every node below 105% of its limit, to count as refused. With ten, the `DEL` of f835d525 got through once, and only its `ZPOPMIN` was caught.

## Runs on the new code, and their cost

None found a bug: 128 faults in storms with the limited user, and 8.8 million commands at full rate through a restore and a full memory. The tests of the four faults passed twice each on one core.
At full rate the filling took five minutes, one value at a time, so its values are now four times as large. That run was not repeated.

One after another, the new tests took CI's stage from about 450 s to 679. Five of them now run side by side, which takes 78 to 101 s on three cores.

## Two loosened tests

**A needed `resume` has 3 s again, and not 60.** The command began by asking for a status, only to choose a node. A status inspects every waiting slot, and half of the asked node's CPU went into decoding such inspections. So a `resume` that was cut short had often not been sent yet.
It now chooses by a greeting, and the node carries the call through whatever becomes of the command. With 16,384 waiting slots, on three shared cores, one run each:

| | The command took | Slots that served after it was cut at 0.3 s |
|---|--:|--:|
| Before | 3.3 s | 0 |
| Now | 2.0 s | 16,384 |

Under load it can still take over 3 s to return. The run then does not see what it would have printed.
The first try counted only time in which the run had CPU to spare. That would have left the cause, and a thin margin.

**A finish of an upgrade is refused where the map could change.** `upgradeAndGoBack` stops two nodes of three, so its finish could not have gone through anyway. `TestAFinishIsRefusedIfSomeSlotsAreDownThoughTheMapCanChange` stops just the two of five that do not hold the map. With a build that is content if any slot serves, it fails, and the older test passes.

**Crowded joins** have a passing test: 15 nodes join five, all on one core, under checked load. It asks that they settle, not how soon. The limit of a minute for 50 nodes stands in [the open bug's](bugs/crowded-joins-never-settle.md) script, and nothing was done for it.

## Gaps

- The four new faults come alone, with kills of their own, and in no storm. The two storms of the tests leave them out of the draw, so that their seeds give the same storms as before.
- A run with `--previous-binary` has none of the additions, since earlier releases fail them. One with `--wrong-clocks` has no `restore`.
- No import goes over existing keys, or is interrupted. Restored expiries and tokens are not checked.
- No run has shown that the followers catch the rare [missed deletion](bugs/subscriber-misses-a-deletion.md) of f835d525, whose nodes die first.

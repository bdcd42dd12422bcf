# An expiry that never changes

## The problem

Up to format 5, each write stored the time that was left anew, and members dated each state ([time.md](time.md)). So they had to work out whether two states had the same end. Nine mended bugs and five open ones came from that.
And a node that had rebooted asked every member about every timed key. Ten million of those turned a reboot into 6 to 25 s of errors.

## What to name, and what to date

Only the last was built. The others lost on paper.

| Option | Why not, or why |
|---|---|
| The ballot that set the expiry, with a date in each record | It ends the bugs of "the same end". But ballots say nothing of time, so a reboot still takes a question for each key. |
| The same, with a map from ballots to dates for each slot | A slot that is written once a second needs an entry for each key. |
| One number for a reboot: how much the node's clock has missed | Each record would have to name its boot. A peer's age for one key cannot give that number, since the key's own date may be 0.5 s late, and others would then end early. |
| A reading of the owner's clock, named by its boot | Fewest things to date. But it needs messages, storage and collection for the whole node, shared by its engines, and "all members have answered" is a fact about a slot. |
| **A reading of the owner's clock, named by its epoch** | An epoch has one owner and one process, and takes a byte or two. One mark dates all that a tenure has set. Questions, records, moves and the carry are all by slot already. |

time.md had rejected a clock for each slot, since a takeover merges states of several epochs. That was the wrong guess: each state can keep its own epoch's clock, and nothing need be merged.

## Marks

A mark dates the readings up to its own. My first sketch also let it date later ones, with an allowance for drift, so that a member who had missed a `SET` could date it. That ends a lock early if the owner's clock has stood still, as in a paused virtual machine.
The old rules were safe against that, so it went. `TestAClockThatHasStoodStillMovesNoLock` catches it as a planted mistake.

One mark for a tenure is not enough either. A late proposal would replace an exact mark by an inexact one, and a stopped clock would make older keys late. So a mark stays unless a later one is as sure, and within 100 ms. That is one or two marks, and eight at most.

A tenure is forgotten when no state names it. That is counted at each write. A walk would have stalled a large slot, and a time limit would keep a tenure for a deleted key's whole term.

## What is lost

Once all members have answered, the readings above the last exact mark are lost. That can never become untrue, so it needs no consensus, and members pass it on with their marks. The header's single ballot could not say "above this, and up to that".

With it goes the time of day as it first stood, for [steps after a power cut](bugs/wrong-clocks-that-are-left.md#step-after-a-cut-ends-keys).

| Option | Why not, or why |
|---|---|
| Write every key anew once all have answered | Ten million writes after each power cut, and fast clocks at the boot become final. |
| Each node remembers its own first time of day | A rolling reboot forgets it. |
| Keep it in the header | A second power cut replaces it, unless keys were rewritten at the step. |
| Ignore a first time by which the outage was shorter than none | It spares refusals after a boot in 1970. But keys that were set under fast clocks look the same, and a wrong step would end them. |
| **Keep it with the lost range, with the last step seen** | No key is written. After another outage, the step gives it again. |

The first version took the time of day in the batch that had the last answer. `TestOneWrongClockEndsNoLockEarly` failed, since the vote had not yet counted that member's clock. It now waits for the next batch, and for clocks that agree.

It also took that time only when the last member was back. A step before then still ended keys, which I saw on reading it again. It is now taken once a majority has answered, and dropped if a member can date the readings after all.
If the clocks have gone back by the time that all have answered, the later reading wins, so a boot with fast clocks leaves no trace.

The shift and the spread stay in the head. A tenure could carry those too, and a step of the clocks would then rewrite no key.
But each mark would need its own time of day, kept up through moves and stopped clocks. It was not tried. A tenure has only an *anchor*, for [a power cut before the rewriting ends](bugs/cut-after-a-step-ends-keys.md).

## The head

All eight flags were taken, and no head had both "value in the head" and "value in parts". Those two together now announce a varint of more flags, whose first byte has the term, "the client gave the deadline" and three bits of type.
A transaction's undo and a key that is bound to a lease can take flags from 512 on. Terms come first, so an acceptor finds them without reading the value. A string without an expiry has the same bytes as in format 3.

## What it gains and costs

Five nodes with a core each, and keys that expire in an hour. The machine was shared with other work. Errors count from when the rebooted nodes listened.

| Rebooted | Keys | Load | ed15fc2, one run | Now |
|---|--:|--:|---|---|
| One | 10 million | 50,000 a second | 5,793 errors in 9 s, and medians of up to 470 ms | No error in two runs; the longest wait was 77 ms |
| All | 5 million | 500 a second | 4,524 errors, and still failing after 12 s | No error; 381 ms |
| All | 10 million | 500 a second | Not run again; 25 s of errors before | 38 errors in the first 3 s, and none after; 423 ms |

All three also passed with the five nodes on three cores. The last then had 179 commands unsent in its first 3 s.

| Cost | Before | After |
|---|---|---|
| A plain counter: bytes to disk and to peers, in the engine's `spread` | 329.7 and 274.6 | The same |
| A plain counter: open, add and seal; best and median of eight | 275 and 307 ns | 242 and 298 ns |
| The same for `SET` with `PX` | 267 and 294 ns | 295 and 323 ns |
| A write to a key with an expiry: bytes to five disks, and to four peers | 415 and 319 | 451 and 340 |
| Dating's share of the engine's time in that load | 3.4% | 4.6 to 4.8% |
| Memory of a key with an expiry | | About 8 bytes more |

That share was 13% at first. The book was a list of tenures, each with a list of marks, and so three cache misses in a row for each accept. The newest tenure and its last mark now lie in the slot, and are prefetched with it.

Three nodes on three cores converted three million keys in about 25 s after the finish, beside 20,000 commands a second and with no error. The p99 of 4 ms rose to 17 ms at times, and once to 50.

A tenure takes 72 bytes of Go's heap and 16 for an anchor, and about 16 in each turn of the carry. Neither is counted among a node's data. A slot has at most one for each of its timed keys, and usually a few.
[Twenty owners within the life of their keys make that matter](bugs/many-tenures-pass-max-memory.md) on the smallest nodes. The newest could take the old terms over, which was not built.

`TestLocksKeepTheirEndsThroughRandomFaults` holds long locks to their ends through restarts, reboots, moves, pauses, power cuts and steps of all clocks. It passed 600 seeds. The simulator has 17 new planted mistakes, and plays each older story of time in both formats.

## Keys that are not converted

A term takes more room than an old head, so full nodes keep those. They have no tenure to anchor, and a step of the clocks and a power cut ended them early.

| Option | Why not, or why |
|---|---|
| Convert in the twentieth above the limit | That is for renewals and deletes, and 8 bytes for each small key would use it up. |
| Refuse the finish while a node is full | Format 5 has the same fault. |
| **Never end an old head by the time of day after the finish** | It takes no room, and is the only one that leaves no early end. |
| The same, but only while there is no room | Keys would end as soon as there was some. |
| The same, but only at an owner that started after the finish | Built first, to spare the refusals below. It missed a power cut before the finish: a step at any time then ended keys early, also a step after it. |

Such a key is overdue for the length of the outage, even if no clock has stepped. It is not converted either, since a term that is dated exactly has one end. These two histories leave the same disks and clocks at the finish:

| The key has time left | The key has expired |
|---|---|
| The nodes are full, and their clocks are an hour slow. Those are put right, and the power fails for a second. | The clocks are right, and the power fails for an hour. |

`TestAKeyThatWasNotConvertedNeitherEndsEarlyNorIsServedLate` has a cut after the finish. `TestAKeyThatOutlivedAPowerCutBeforeTheFinishDoesNotEndEarlyAfterIt` has one before it, on full nodes. The key ended early in all three of its cases with a step.

Release 6 kept format 5's rule until the finish, which [ended keys early](bugs/step-and-reboot-before-the-finish-end-keys.md). Now only owners of those two releases apply it. A write by that rule replaces the countdown with the time of day, and nothing is left from which a later owner could tell.

## What can go after this release

Until `upgrade finish` a mixed cluster must give ed15fc2's guarantees, and those rest on every special case of the old dating. So none could be deleted yet.
Each was switched off in turn, under the stories of time in both formats:

| Without | Harm before the finish | After it |
|---|---|---|
| Dating a write by the state before it | A pause makes a lease late | None |
| The head's origin, or telling others of a better date for it | A lease is late though a member ran on | None |
| The mark "unsure" | An expired key is served | Unconverted keys keep their two ends by it |
| The header's outage ballot | Keys stay overdue after all members are back | None |
| Asking again after a slow answer about one key | A key ends early | None |
| Asking out of turn at an election | The first read after a power cut is refused | None |
| Asking out of turn for one overdue key | None in those stories. But ed15fc2 holds such a request for that answer, where it would be refused | None |
| `Change.SameEnd` on a term | None | An expired key is served. **This one stays for good:** a write that copies a term must not pass for the one that set it |

The rest were moved aside, and no term passes through them:

| Goes | What |
|---|---|
| `paxos/olddate.go`, `Elapsed`, `Origin`, `Record.Backdate` | Dating a state by the one before |
| `engine/dating/old.go`, `outage.go` and the pages of a look; `msg.StateAge`, `msg.Recall` | Questions about single keys, and the proof of an outage |
| Most of `register/oldexpiry.go`; `Env.Outage`, `Env.OldExpiries`, `Stored.AgeLost` and `AgeAwaited` | Writing and weighing the old heads |
| The simulator's stories "in format 5", and their planted mistakes | |

Old heads must open for ever. For that, keep `readOld`, skip records of kind 8 and the header's outage ballot, and convert a head by its record's date, or keep both of its ends if that date is not exact.
Owners convert the other keys after the finish.

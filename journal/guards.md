# Pinning the guards, and a second reading of the core

Five safety guards of the old core could each be deleted with every test still passing. The question was what kind of test would notice.

## What catches a deleted guard

| Option | Result |
|---|---|
| Seeds | Not searched again. They had missed all five in 1,200 runs, and each needs one particular frame to be lost or repeated, and then a failover. |
| Direct tests of `paxos`, on a rig with no timers | 0.1 to 0.2 s for all. They show the broken invariant, but not whether a client could see it. |
| Simulator stories with a tap on the network | About 10 ms each. They show what a client sees. |

Both of the last two are kept. The stories gave each guard's symptom:

| Deleted guard | Symptom |
|---|---|
| An accept must be above the effective ballot | A stale read. It needs a member that is behind, since `through` covers for the guard otherwise. |
| A drop must not be below what is held | A lost write. The emptied member counts as accounted for, so the automatic permit lets one old disk decide. |
| A tombstone waits for its header | A version that repeats. |
| A drop waits for its header | No wrong answer, but a slot with no quorum after one failure. |
| A sweep must not be below what is held | None. A digest comes back only if a register comes and goes, and the engine changes the header in between. At the level of `paxos`, which allows a removal without that, a removed register comes back. |

Passing tests said little by themselves. Of 40 one-line mutations of `paxos`, the first direct tests missed 15, mostly where two guards cover for each other, such as
asking only trusted members to confirm and counting only their answers. Tests that look at the guard's own effect now catch 39. The last is forgetting a lost
peer's open questions, which only frees memory: its answers count for nothing until it has shown its grant again.

## Faults found by reading

None gave a wrong answer. Half a minute of each fuzzer (115,000 and 387,000 inputs) had found nothing.

| Fault | Why the simulator missed it | Cure |
|---|---|---|
| A member with a hung disk was still sent every accept, and held an answer for each batch: 7 KB after 2 s and 28 KB after 8 s, with one caller. | It does not watch memory. | The owner leaves a stalled member behind. Sending refusals ahead of the sync was rejected: one could overtake the answer to a sweep, and the owner would take the member for current. |
| One list of refused slots served both accepts and confirms, so a refused accept hid a good confirm. With a bare majority the read waited for the next write, or for the tenure to time out. | A refusal is a lawful answer. | A list for each. |
| A suspect that was heard again left campaigns, retry counts, graces and permits behind. | They affect only speed. | `PeerCleared` follows it again. |
| A peer's highest possible epoch, or a second key in the header's space, led to a panic. | Its nodes send nothing malformed. | Both are refused. |
| Each free round could keep 32 KiB, and there can be 65,536. | It does not watch memory. | 16 MiB for all. |
| Each page of a takeover searched all busy tenures. | It has few slots. | A time for each slot. |

Those fuzzers start from one state. `FuzzStep` mutates a real message and sends it at any point of a slot's life, and found four more, each within a minute:

- A header could name a member twice, which then had two votes. Such a header, or permit, is now refused.
- A grant from a later epoch made the owner name that member again for ever. Such a sweep is now malformed.
- A part that a member already held was left out of the hash's check and then stored anyway, so a garbled copy could replace a sound one.
- A member that has been given a ballot above its owner's can never be swept, and the owner tries again without a rest. That stays: it takes a peer that lies, and a
  rest after each full listing would starve the copying of a busy large register, which may need two.

The simulator itself had one: it took frames of up to 24 bytes for heartbeats, and those had grown to 30. So scenes that end after a few frames were counting heartbeats too.

## A reading of what is new since 8df9e75

A model that wrote none of it read the shards, the driver, the asynchronous commit, the format's checked sectors, the table, runs, rights and the upgrade, as of 4ce70da.
It looked for what the simulator cannot see. Each suspicion was believed only after a test had failed.

| Fault | Why nothing had noticed | Cure |
|---|---|---|
| While slots were spread, a step could open registers in an engine and then hand that engine a slot. Loading the slot compacts the table, and so moved the parts of the open registers. The next seal panicked, or would have read freed cells. | Compaction needs megabytes of waste, and the simulator's tables are tiny. | The registers are sealed first (0fd8e14). `TestASlotArrivesWhileRegistersAreOpen` |
| `math.sin`, `cos` and `tan` were far more than a last digit from Valkey's near multiples of a right angle: by 10 units of the last place at 3π, and 900,000 at 91,553.86. `sinh` and `cosh` gave `inf` from 709.8 to 710.4, as in the release. | The comparison drew random angles below 20, none of which is near a zero. | The angle is reduced in twice the precision before Go's functions get it (f31962a). Beyond 10^15 it is not, and the manual says so. |

| Suspected | Ruled out by |
|---|---|
| The release cannot read or edit a value of up to 1 KiB in the head. | A run: three real nodes were killed and restarted as old, new, old and two mixtures, with 900 edits of values of 256 to 1,025 bytes each time, and every key was compared. Such a head stays far below the release's 2,048 bytes. |
| A race between workers, shards, links and the committer. | Three runs of `regrid chaos` under the race detector, with no report. In the last, `regrid shard` came under load and faults, with the driver made to go wide early, which it was for 12 s: 87,968 commands, no breach. The first, unsharded, had no breach either, but on a saturated machine it timed out in a node's removal and in reading back. |
| Engines without slots hear of links but are never flushed, and so grow. | 150,000 links that came and went left the heap at 0.9 MB. |
| An asynchronous commit meets the stamp, the label or the marker out of order, or its buffer is reused. | Reading. It has its own buffer, begins only when nothing else is unsynced or due, and counts only in `End`. A short write is final. |
| A run of writes reaches a peer, or is sent twice whole. | Reading. Every way to a second try passes `splitQueued` with nothing in flight. |
| A draft that a moved slot leaves on disk joins a later one. | Reading. Each begins with a record of its fork. |
| A user reaches another's key through a script without keys, a transaction, `WATCH`, `SCAN`, a subscription or the hot keys. | Reading, and the existing tests. |

### Tests that had changed

Every changed line of an existing test was compared with the release's. Renamings and new interfaces are left out here.

| Test | Change | Verdict |
|---|---|---|
| The arena gives its memory back | Overwritten by a new test in its file. | **Lost.** Restored, and passes. |
| Flipped bits; stored bytes that look like commits | The first ran on format 4 only, the second on format 3 only. | **Weaker.** Both run on both. The second fails in both without the salt. |
| The loss of a near site | From 500 ms for one seed, to that for the luckiest of eight and 660 for all. | The old test was wrong: the release misses it with 12 seeds of 24. But the new one was **weaker**, since it passed a whole extra trip of 60 ms. Now 480 and 600; 24 seeds take 435 to 556. |
| Trigonometric functions | From 99% exact, to all within 3 units. | Sound for the manual's promise, but it missed the fault above. It now has those arguments. |
| Allocations, the flood's bound, the overload's size, a far distance's noise | Loosened in 1a8bad2, 3376cc8 and 39b043c. | Restored to their earlier numbers. The overload's 8,192 commands come in two halves, and its bulk connection has exactly 16 in flight, not 20, by the new rule. |
| Time held back; pauses in reading | They use `REG.GET` or an outage, and one went with its mechanism. | Narrower, as is the promise: [guarantees](../docs/guarantees.md) counts a plain command's second from the last success ahead of it. Plain commands in an outage are still tested, and so is a moving load. |
| A partial partition | Three seeds, each within the old limit. | Stricter. |
| The simulator's last demands | It waits for queued frames, within the same time. After `UNKNOWN` for an id that may have expired it asks once more. | Sound. Both concern progress, and no answer is judged more kindly. |
| Its budget of harm | A contradicted disk is not yet sound, and forgiven disks lose their flipped bits. | Sound, since either would pass the budget unseen. The store's tests cover flips in free space. |
| The load generator's bursts | An add may be excused by up to 64 that its worker has counted and not yet sent. | A little laxer, for microseconds, and never once the burst is over. The history checker is unchanged. |
| The Go package's order and outage | Replaced by cases of the clients' suite. | The same ground, for every client. An overtaken write may now succeed or be refused, but the later value must stand. |
| Planted mistakes | Several are caught by the search or a story, in place of seeds. | Each still has to be caught. |

## A third reading

Another model, which wrote none of the code, read these as of 628a130: the engine with all its parts, `paxos`, `register`, `shard`, `store`, `transport`, `node`, `front`, `feed`,
`cluster`, `web`, and the packages for backups, credentials and users. Of `status`, `placement`, `poll` and `table` it read only changes, and it left out the interpreter and the parser of commands.

| Fault | Why nothing had noticed | Cure |
|---|---|---|
| **An expiry could end early, and a lease late.** A node that rebooted while its peers were spreading their slots asked them how old its locks were. The question reached a shard that did not have the slot yet, whose empty answer passed for "I know no better". The node never asked again, and went by the wall clocks. | Consensus messages for another shard's slot were declined, but this one was handled before that test. The seeds excuse an early expiry when most clocks are wrong, and do not look for late ones. | Such a shard answers `AskAgain`. Staying silent would have left the slot in doubt for good, since no question is repeated. `TestLocksEndOnTimeThroughARebootAmidSpreading` |
| `SCAN 0` gave the cursor 0 and no keys, which means "done", if the process was paused for 200 ms between two statements. An export would have lacked 128 slots. | The window is some nanoseconds. | A scan takes one page however late it is. |

| Suspected | Ruled out by |
|---|---|
| The roles gained or lost a right when they became users. | A run of 44 commands as reader and as writer, on the release and on 628a130. One differs: a script can no longer call `REG.RAISEFLOOR`. |
| Runs, which count as one request, are split into more tries than a ticket's 20 bits can tell apart. | Reading. The front counts each write, and a full window leaves a connection about one. |
| A buffer that a large command has borrowed goes back while something refers to it. | Reading. Transactions, deferred operations, watches and parts of runs copy it or end first. |
| A node serves before it has been told the retry window or the strict rule. | Reading. That lasts milliseconds. Receipts have no age after a start, and the grace is 5 s. |
| A postponed pre-vote is answered by a shard that has since yielded the slot. | Reading. It is, as by an empty member, but a pre-vote promises nothing, and a permit goes by what nodes hold. |
| A sound disk gets a peer's sign, or a sign is never cleared. | Reading. A position is told only once it is durable, and a sign is set only while the position is held. |

### Tests that only their authors had checked

| Change | Check | Verdict |
|---|---|---|
| The simulator asks once more after `UNKNOWN` for an id that may have expired (256253f) | Reading | **Laxer than it said.** Each of the two tries had its extra one, also after a time-out. Now there is one in all, and only after an answer that came before the deadline. |
| The strict rule in place of a grace of an hour (65dd1c7) | Reading | As strict. The same number of hidden old disks must be survived, and now with a grace that ends within a second. |
| Five planted mistakes are caught by the search or a direct test, and no longer by seeds (ddcad2f) | Each was hunted by seeds again, from 0 | As strict, and the simulator is not blunter: seeds 666 to 1,781 catch all five. |
| A sixth, "a permit for any incarnation", went from its story to the search (9653451) | The story was run with the mistake | **The story had lost its point,** and passed: the later header voided its permit. It now also plays a permit of the previous release, which names no header. Story and search both catch the mistake. |
| "One other is silent" gets no permit (8e13019) | Reading | Stricter. The old row demanded what lost writes, and the search catches the old rule. |
| Four of five serve, with a snapshot that is hidden from the notes (65dd1c7) | Reading | As strict: the disk is hidden, as it was before there were notes. One that the notes reveal counts as lost, so those four now wait for the fifth. Stories and a fault of `regrid chaos` cover that. |
| The loss of a near site: 480 ms for the luckiest seed, 600 for all (76eddf5) | 24 seeds of each build. The release took 445 to 610 ms, 523 on average; 628a130 took 435 to 556, and 490. | **Laxer:** seven seeds of eight could have taken 600. The mean must now be within the release's too. |
| The three of 1a8bad2, 3376cc8 and 39b043c (00d2b43, d392afb) | Compared with the lines before them | Restored. The bulk connection's 16 in place of 20 is still an exact number, and the lower. |
| All other removed or changed lines of tests since 8df9e75 | Reading, and a comparison of the names of tests and of planted mistakes | Nothing more was lost. |

### What changed after that reading

The same reader went through each later commit of code as it came, up to a2f9a76. That found no wrong answer, and one fault. It passed over another: on slow links the move into shards held
requests for longer than their second (0c83ee4).

**The map's register could undo a recovery's revision.** Revisions for load were no longer stored (a83ab64), so after a power cut only the register had the last. `regrid recover` cannot
read it, and gave its own revision a lower number. The next edit then took the newcomers, which held slots by then, out of the map until they joined again. Meanwhile no permit would have asked them.
Nodes now store every thousandth revision, and a recovery skips that many numbers: `TestTheRegisterDoesNotUndoARecoverysRevision`.

| Change | What could have gone wrong, and why it does not |
|---|---|
| Operations follow a takeover's sweep, and patches travel with the survey | A reply waits for seq 1, a read for a confirm that is sent after it, and a removal, a drop or a move for the header. A candidate that has adopted states and failed is above its `through`, so its copy is never taken for exact. No patch is sent until the upgrade is finished. |
| Slots spread in one move, and keep their owners | The epoch no longer fences a late try, but the former shard refuses it, and the notice follows it on the link. Each slot has its turn to be carried before it moves. A register's cache notices that the lane table is another. |
| The `pulse` file | The code is sound, but **the guarantee had become untrue:** a data file that is overwritten with a copy from the last 3 s before a crash is now hidden. The definition says so now. |
| A disk that is nearly out refuses growth | A refusal is always safe. If the member hears a majority that its owner does not, growth waits for a takeover. |
| Long waits for a campaign are worked out again | They only shrink, and the grace has a time of its own. |
| Large commits leave a new extent unpadded | A blank sector counts as sound, so a torn commit there is not taken for damage. |

| Test that changed | Verdict |
|---|---|
| No operation runs before the sweep is chosen (ccd084d) | Follows the new rule: no reply leaves. The old demands remain for a takeover that must catch members up. |
| At most 8 moves pile up at a stalled disk (ad8fb91) | **Laxer on purpose:** 64, since the limit of 8 is gone. [Clients saw no difference](moves.md#moves-on-starved-cores), on a noisy machine. |
| A restore writes over the pulse too, if the node died within 2 s (39b8c52) | **Laxer on purpose;** see the guarantee above. |
| Tests of merged tables, and of a slot that is loaded into a running engine (ef0113c) | They went with their code. The planted mistake of the rewritten story is still caught. |
| The search for a linearization is bounded by steps, not time (6bad0b9) | It still passes no history that it has not decided. Whether those steps go as far as 10 s did was not measured. |
| A refused write gets a new id (341c4e1); two glances ask for shards (ef0113c); an accept's key is no longer peeked at (4da0827); moved tests of links and repair | As strict, by the new rules. No other test or planted mistake has gone. |

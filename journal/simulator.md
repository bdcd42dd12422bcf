# The simulator: storms, then scenes

Sagas came later, in [former-members.md](former-members.md), and stories that lose one chosen frame in [guards.md](guards.md).

The protocol had been checked only as an abstract model, without receipts, differences, forwarding or timers. The
simulator runs the real core and store. It uses the history checker of `regrid chaos`, which shares no code with
the server. All runs were on a shared machine.

## Storms were not enough

The first version (`storm`: busy clients, faults at random times, ambushes at changes of standing) passed 30,000
seeds once the bugs below were fixed. That said little. With the sixteen known mistakes patched in, 6,000 seeds
each caught six. They did not even catch a read without a confirm: an owner that is cut off steps down on the
same 200 ms timer on which the others take over, so a stale owner hardly ever exists.

Timers may affect only speed, so the simulator may abuse them. In `scenes`, nodes that are cut off have their
clocks frozen, links break at one end only, a scene ends after a random frame, the nodes that changed last are
often the next to go, and every claimed owner is read at once. Seeds for each catch:

| Mistake | Storms: first catch | Scenes with chosen faults: seeds a catch |
|---|---|---|
| a read without a confirm | none in 6,000 | 7 |
| a read of an unchosen state | 2,744 | 1,700 |
| serving before the sweep | none (*) | 1,000 |
| absence with no ballot | none | 30 |
| a listing without tombstones | none | none in 10,000; a story |
| a listing from a restarted acceptor | not run | 1,200 |
| promising an equal epoch | none | 1,000 |
| promises not confirmed before writing | none (*) | a story |
| trusting a restarted node | 552 | 10 |
| distrust that is not on disk | 765 | 70 |
| a takeover by an untrusted majority | 171 | 20 |
| damage that keeps the floor | 1,049 | 110 |
| a grant before its header is chosen | none | 500 |
| a move without the joint phase | 3,531 | 140 |
| ending a move before the sweep | none | 340 |
| a drop that keeps the floor | none | 1,000 |

The last column is from three to five catches each, so it is rough. (*) These patches were weaker at that time,
and were harmless because a second guard covered for them.

Storms stayed, as half of the seeds: only they keep time, so only they check leases, deadlines and the retry
window, and they found most of the real bugs.

Two things came out of making the mistakes bite. Confirming promises matters only in a takeover by all members:
with a trusted majority, the header that names incarnations already exposes a forgotten promise. That is by
argument, and the story is built on it. And a tombstone without its sweep exists only for a few milliseconds of a
paged collection, which is why the page size became one of `paxos.Limits`.

## What it found

| Fault in the core | How often | Fix |
|---|---|---|
| A write that had run was sent again by its forwarder after its receipt was gone, and got `IDEXPIRED`, which says that it did not run. | this and the next: 35 of 20,000 seeds | 3ddc4b7: it gets `UNKNOWN` |
| The old owner refused one pipelined write and ran the next; both were sent again, and the first then ran behind the second. | | 3ddc4b7: the forwarder names the later writes first |
| The owner of an idle slot never learned of a higher promise left by a failed campaign. | 1 of 20,000 | 3ddc4b7 |
| A candidate that had lost an epoch resigned it, and every node, the owner too, forgot who served the slot. It stayed unreachable while it looked healthy. | 1 of 20,000 | 04a619c |
| A former member probed nobody, and then refused requests for seconds. | 1 of 96,000 | 6c300ad |
| A former member that missed its drop kept the slot for good. | 18 of 32,000, once drops were checked | 6c300ad |

While reading the code for the fourth, one more turned up: a read whose confirm was lost held up all later writes
of its slot until the next read (04a619c). The simulator also showed a false alarm in the checker, which did not
allow for a release whose reply was lost. No seed showed a lost write or a stale read.

## The long run

Commit 25c5fe5 played 350,000 seeds from 1,000,000 on with no failure: 99 million commands and 8.5 million faults.

Before it, commit 1d33dfb played 946,000 seeds from 0 on, in 39 minutes on four shared cores: 205 million commands, of which
148 million got a result, and 23 million faults. Two seeds failed. Each passes on that commit with its fix applied.

| Seed | Failure | Fix |
|---|---|---|
| 658056 | A write with no id ran twice. The owner's link went to a copy of the forwarder and back, which reset the count by which it knows a repeated frame. The real transport repeats no frames. | 16ca964: the count is kept for a peer's last eight runs |
| 285028 | The check timed out, with 25 commands in flight on one key. | in the simulator: reads that pile up are checked three at a time. A first fix left their answers unchecked, 16% of all reads in scenes; an independent review caught that. |

## Wrong guesses

- The bugs were expected in takeovers and trust. The two that gave wrong answers were in forwarding, which the
  abstract model had left out.
- "No failure in 30,000 seeds" was taken for a good sign until the mistakes were tried.
- Seeds covered 96% of the statements of the core and its table, but never the index of a hot register's
  receipts. Some storms now flood one register with ids; 1,500 such seeds passed.

## Three seeds in 400,000, after relays and paging

| Seed, at f99712f or just after | Reported | Cause |
|---|---|---|
| 1135572 | A lost write | The harness. It removed the trusted copy of a node, took the cluster for whole before the owner had noticed, and emptied the owner's disk too. Health now asks which incarnation the owner means. |
| 1225482 | No progress | The core reported a move as done before its last header was chosen. `regrid status` could have told an operator the same. |
| 1148235 | No progress | A relay lost a packet and told nobody; see [fan-in.md](fan-in.md). |

## A commit that could not be read

Seeds 2053411 and 2142680 ended with a node that could not start. A takeover encoded a fetched header in the scratch space for messages.
Storing it made a new neighbour, which since the relays could send a knock, and the knock overwrote the header on its way to disk. No
release had this. A stored state now has its own buffer, and making a neighbour sends nothing.

It took a restart before that commit was replaced, so only one seed in 70,000 showed it. The simulator now decodes every commit as it is
written. With moves and partitions, that found the same bug in 2 of 20,000 seeds.

On the core with that fix (36f2c64), seeds 3,000,000 to 3,999,999 then passed: 276 million attempts and 24 million faults.

## Stalls in a million seeds

The seeds are those of b8dcb22. Each cause has a test in `engine/progress_test.go` that failed before its fix, since a seed may pass only
because a change has sent it another way.

| Seeds | Cause | Fix |
|---|---|---|
| 30147596 | `recover` emptied a slot twice, which repeated an epoch. The new owner remembered another node for it, and named that node to all who asked. | cb7b4b3: a node always believes that it serves |
| 30215184, 30229638 | An owner charged a forward with the whole excess of its round trip. Two seconds of that belonged to the frame that it echoed, so a fresh request was refused as overdue. | cb7b4b3: a frame is at most as late as the one before, plus the growth of the one-way time |
| 30632135 | A node that was adrift went on refusing at once after a new placement, whose members it had never tried. | cb7b4b3: a placement starts the count again |
| 30281881, 30719391 | With a record limit below a page, a member asked for pages that it then refused, the same ones in every pass. The default limits are far from that. | a7f7801: it first waits for its disk |

30315352, 30341593, 30410238, 30425986, 30498168 and 30822832 also got no result, and pass since cb7b4b3. They were not traced.

## The second million

At d0b39c8, after those fixes, seeds 40,000,000 to 40,999,999 had seven failures. Two were reported as unsafe.

- **40364651: `IDEXPIRED` 15 ms before the end of a window of 1 s.** Each member counts served time in steps of 100 ms, and rounded the stamp of an accepted state down.
  So each change of owner could add up to a step to a receipt's age, and the margin covered only one. Members now round up. The reply meant "unknown", so nothing ran twice.
- **40501922 was the simulator's own fault.** A node sent a delete, which ran, and sent it again after a cut. Meanwhile the client had got the outcome from another node and
  reused the lane. The first attempt then met the fence, which says nothing of an acknowledged id. The simulator recorded that as "this attempt did not run". It now records "unknown",
  unless the outcome was known before the attempt was sent.

The other five made no progress, and are diagnosed [below](#every-seed-without-progress): 40050613, 40211661, 40267202 and 40615723 ("no result" in two tries), and 40546200 ("a slot is not served").
At that commit 30749225 and 30957594 also end with a former member that has not dropped its copy.

## The third million

At 823255a, seeds 50,000,000 to 50,999,999 had five failures. One was unsafe.

- **50831771: fresh ids got `IDEXPIRED`.** A node with no copies and a fast clock forwarded a write in its first frame to the owner. It had heard no other clock, and lent an id
  from the future. When that receipt went, the register's horizon went past everyone's ids. The refusals were true, but with a clock an hour fast they would have lasted an hour. A node
  now lends no id until a second clock has been heard. Two scripted stories failed to reproduce it, so the test is of the clock alone.

The other four made no progress: 50108504 and 50378622 ("no result"), 50340689 ("a slot is not served") and 50910594 (a former member keeps its copy).

## The fourth million

At f477575, 80 ranges of 12,500 seeds from 60,000,000 had no unsafe seed. Two ranges were cut short, so between 975,000 and a million were played. Eight made no
progress: 60184690, 60211854, 60214940, 60380547, 60409174 and 60729860 ("no result"), and 60525834 and 60731844 ("a slot is not served").

Each of the first three millions found a fault that the one before had not. So one clean million is weak evidence, and 1,200 seeds in the tests are none.

## Every seed without progress

The 23 seeds above and of b8dcb22 were replayed on their own commits, since any later change sends a seed elsewhere. Traces showed frames in hexadecimal, which is
why they had been left: they now name each message. There were seven causes. Five were in the system.

| Seeds | Cause | How it was shown | Fix, and its test |
|---|---|---|---|
| 60184690, 60729860, 50108504, 50378622, 40211661, 40615723 | A node without copies was *adrift*, and refused at once. But it had been in touch only with former members, or with a node that needed it, and had never tried this slot's members. | A print in that branch, just before each failure | It must itself have searched for half a second. `TestANodeThatHasNotLookedForAnOwnerDoesNotRefuseAtOnce` |
| 60731844, 50340689, 40546200, 30446455 | A wall clock stepped back, and power failed soon after. The stamp had the new, earlier lease, and the inode still its old change time, which `fdatasync` need not store. That looked like a restore. | The sign at each start | The store syncs the change time before it lowers the lease. `TestAPowerCutAfterAStepBackOfTheClockIsNoSign` |
| 60525834, 30658325 | A permit was renewed every 500 ms, and each renewal started the wait for the campaign again. The members that had one ranked low, and waited longer than that. | The campaign's time kept moving. Both pass on their commits once it stays | A first try keeps its turn. `TestALinkThatKeepsReturningPutsNoCampaignOffForGood` |
| 50910594, 30749225, 30957594 | The same wait, at a former member with 200 slots. It also took each owner that it found for a sign that others were filling vacancies, and paused after every batch. | The same. The last two passed with a first form of the fix; it sent the first elsewhere | Also `TestAFormerMemberDropsManySlotsWithoutPauses` |
| 60380547 | A full disk failed while it was asked for room. That error was dropped, and with growth refused no commit came to report it. The node said "disk full" for good. | The reply's code, and the code path | The node looks at its store four times a second, and stops. `TestANodeStopsIfItsFullDiskFails` |
| 60211854, 60409174, 40050613, 40267202, 30006260 | **The simulator's demand was wrong.** Congestion had ended, but 1.6 to 2 s of frames were still queued when it called the cluster whole. | All five pass on their commits once it waits for that queue | It waits, within the same 15 s |
| 60214940, 30800639 | **So was this one.** It asked twice about an id that had expired. Each time the node changed its link meanwhile and sent it again, so `UNKNOWN` was the true answer. The second of idleness between the tries is what let the link lapse. | The trace of the first, and the earlier note on the second | An `UNKNOWN` for an id that may have expired is asked again at once, and only once |

Those two seeds with permits had a grace of an hour, which stood for a strict rule. There is now a real one ([reboots.md](reboots.md)), and the grace is always short.
30176327, which passed but took 89 s, was not looked at again.

Wrong guesses:

- 30446455 had been put down to a jump between the renewal of the lease and a write. In the simulator those are one instant. The jump was backward, and real file systems have the same gap.
- Campaigns that never started were first taken for a leak in the count of those under way. The count was right.
- Each of the system's faults had looked like bad luck in one seed. Two of them were in ten of the 23.

Fresh seeds during this work found five more. Carried records that waited for company could fill the room for unstored ones, about once in 1,000 seeds, so that a member
refused every state. A counted generation gave a false sign ([old-copies.md](old-copies.md)). The third was the first row again.
The fourth was the model's: it counted a disk as made good while flipped bits lay in its free space. One that lies just behind the last commit gives a sign at the next reboot, as it must.
The simulator now takes such bits back when it strikes the disk off.
So was the fifth. A node that its copy had displaced was struck off, and rebooted, within the 250 ms that it takes to go above the copy's position. That gives a sign too, so the simulator now waits for it.

After that, 87,000 fresh seeds on four successive commits had no failure. That is too few to show a fault of one seed in 100,000, as these were. A core of a crowded machine played 15 to 20 seeds a second.
Side by side on 400 seeds, this simulator played 26 and the released one 39. A quarter of the time goes to the report of every slot after each step.

## The fifth million

At 4b37a83, seeds 90,000,000 to 90,999,999 had no unsafe seed, and one that made no progress. That one is mended, and the million has not been run again.

**90853318: an owner gets no result for its own slot.** The slot's epoch is that of one founded anew, and one member still names an owner under a higher epoch from the lost history. By the trace, the real owner's
router keeps taking that higher claim, is misdirected, and asks again for good. A serving owner now takes no hearsay, and the seed passes. The seed had stopped failing
before that fix, through an unrelated change; at 4b37a83 it fails without the fix and passes with it. `TestAnOwnerTakesNoHearsayOfALostHistory` holds it.

Three seeds of a later million failed only because their process was paused during the search for a linearization, whose limit was a time. It is now a number of steps.

## After the shorter takeover and the one move into shards

**102115931 (at f753271): a former member does not drop its slot.** It restarted amid congestion, so its first round trips were over a second, and it left five better members
15 s to campaign first. The congestion ended a moment later, but the wait had been fixed. A slot whose only live candidates were in that state would have had no owner for as long.

My first guess was a campaign's time limit, lengthened by the queue, and I built an event for a queue that has drained. The seed still failed: the wait came from the path's length, which is
measured apart. So no cause is watched now. Once a second, every wait of over 2 s is worked out again, and keeps the shorter result. The wait between questions for an owner is bounded likewise.

**102222161, at f753271: an answer took 1.13 s.** A node that is about to spread its slots holds requests back for 100 ms and four round trips. Congestion had raised
the round trip to 500 ms, and a held request is in no router, so no deadline watched it. The hold now ends after 300 ms at most, which leaves a request the time to start.
At that commit the seed passes with that limit alone. `TestSlowLinksHoldNoRequestPastItsTimeWhileSpreading` holds it.

**110447273 (at a2f9a76, the only failure in 536,000): three replicas, one empty disk, and one that a peer's note reveals.** A copy of node 3 had run, and then its original came back and was caught up. A peer still had the copy's
higher position, and its word of that was on a slow route when node 3 rebooted, 60 ms later. So the disk counted as old, as the manual says it does, and the slot rightly refused.
The simulator had emptied another disk because it took node 3 for made good: it asked the node whether a note was above it, and the node could not know yet. It now asks the neighbours too.
**This is a change of the check, and not of the server.** The window stays: for a round trip and a quarter of a second after an original replaces its copy, a reboot costs it its vote until it is caught up.
A model that had not written the change checked it. Over 1,500 raids both rules granted the same 4,086 harms to disks, and a server that never goes above a note still fails a test of the store.

**111249049 (the only failure in the next 584,000) was unsafe: a read saw the write that its connection sent after it.** A forwarder had spread its slots, and on a new link its first frame was ahead of its notice. So the read reached
a shard of the owner that had no slots yet, and was answered as misdirected. The owner then moved, and ran the write. Replies were slow, so the read was sent again only after that.

A misdirected try is resent without precautions, on the unstated ground that the owner will never serve that epoch again. That held while a move into shards took a takeover, and [the one move](spreading.md) keeps the epoch.
Two readings, the fault runs and 900,000 seeds had missed it. A shard that awaits a slot now refuses the try, which ends the request with `TRYAGAIN`. Holding the frame would spare that error, but
needs a queue of its own for a case that needs a new link within the move. `TestAConnectionKeepsItsOrderWhenTheOwnerSpreadsBetweenItsRequests` fails without the refusal.
A [guard in the router](order.md) has since replaced that refusal, and mended a second fault of the kind.

**113773039 (at 80ced39): an intact disk was taken for an old copy.** A node's disk stalled within its first quarter of a second, and stayed so past the write lease. The write landed as the power failed.
The [pulse](old-copies.md#a-write-that-outlasts-its-lease) is there to excuse that, but the node had none yet. A start did not touch it while the data file was beyond its lease, and a new file has no lease. So the pulse was left to the first `Tend`, which the stall held up.
The same went for a start after a clean stop and a `chown`. A missing pulse counts as late already, so it is now made in any case. At that commit the seed passes with that change alone.
`TestAWriteThatStallsBeforeTheFirstTendIsNoSign` fails without it. A stall before a new file's first commit has raised its format still gives the sign, as in any file of format 3.

## A clean million

At 46f632b, seeds 117,000,000 to 117,999,999 had no failure of any kind: 244 million attempts and 23 million faults, in 29 minutes on 31 cores. That build checks a connection's order over all links, which the earlier millions did not.
The run before it, at 80ced39, was stopped after 882,000 seeds with the one failure above. The runs before that had found four more, so a clean million says that the rate is low, and not that it is zero.
After e8bbf3b, 58,000 more seeds from 118,000,000 on passed too.

## A leap of time after the healing

**41001352 (at 54e25663): a healed cluster gave `UNKNOWN` twice.** The second came from a link to a node that had restarted, which the check allows for once. The first was the simulator's own doing.
A scene's last leap of 2 s came 20 ms after the healing, and ended the request that it met. The check now begins when no leap is due. The seed passes with that change alone.

## Seeds of the release's check

**42036291 (at 9701a92e): a connection's second write ran before its first.** The simulator held the first's frame back, on a channel of release 5. The upgrade was finished just then, and the second went on channel 0.
Each channel numbers its own frames, so the first did not look late when it came. The channels share one TCP connection, which cannot do that, but no answer may depend on a link's order.
A frame on an old channel now counts as late once its sender has said that it has folded them. The change from one channel to four has no such mark, since channel 0 stays in use.

**42023357: a healed cluster kept refusing a large write.** It had to be put off, and was larger than the seed's whole queue of 1 KiB. An empty queue now takes one operation of any size.

Each seed passes with its change alone.

**42068390, 42094500, 42124250 and 42190015: a healed cluster refused a transaction.** It had [waited behind two followers' listings](bugs/healed-seeds-are-refused.md).

## Shops and squeezes

Nearly all of release 6's late bugs lay where two features meet, and no random run put those together. Nor did any demand an answer before its faults had ended.

A *shop* is one hash tag's keys, under about 50 commands that the server's own parser reads. Package `model` says what they do, from the manual, and the tags' search looks for an order.
Where the manual allows several outcomes, as for `SPOP`, an expiry or a missed turn, the model runs the operation once for each. Versions and tickets are taken from the reply, within bounds.
An export is read slowly, through any nodes, and must then fit the history as one read at the time of its cut. Ids are closed in mid-run, as an import does.

A *squeeze* ends a run with a full memory, disk or prefix. Clients work and nodes restart, and then each key must be read and deleted, in half of the runs with a node down.
In every run, also the old ones, the executor holds each proposal against the members' own rule and their last word on their disks. That draws no random number, so seeds below 200,000,000 play as before.

Mistakes were planted for each kind. These are the first seeds from 0 that caught them, when they were planted:

| Kind | Mistakes, with their seeds |
|---|---|
| Scripts | a failed one keeps its writes: 0 |
| Several keys | a step at a limit fails alone: 4; only the first key is undone: 0; a copy is not bound: 166 |
| Collections | an undo leaves one changed: 0; the index misses a score: 182 |
| Waiting lines | a waiter passes others at once: 5; one returns to the end: 58 |
| `WATCH` | only the first key counts: 0; a key that came and went is missed: 0 |
| Floors | one is not raised: 6; the next header forgets closed ids: 5 |
| Exports | later writes show: 0; expiries go on under the cut: 15 |
| Room | a prefix's limit is not heeded: 4; only the first key is limited: 57; each key is judged alone: 18; a delete needs room: 24; an overwrite is proposed at the brim: 9 |

Two were not caught, in 1,000 and 1,200 seeds, and are left to their own tests: a binding that takes no room, and a key that is only read being proposed at the brim.

They found no wrong answer, and three refusals that should not have been: [for a lent id](bugs/lent-id-refuses-a-delete.md), [at the brim](bugs/small-writes-at-the-brim-stop-a-slot.md)
and [behind a nested tunnel](bugs/nested-guide-hides-an-owner.md).

**These failures were put down to the new checks, which were changed.** Nobody else has reviewed that.

| Seeds | What happened | Change |
|---|---|---|
| Many, at first | The model took a rise of an absent key's stamp for a change, and knew no change of a line by a waiter who returns and is served at once. | The model |
| Many, at first | A disk was told of its brim with writes under way, and the slot stopped. | Owners hear of it first. A real file has taken its room ahead |
| Several | A member at its brim stayed behind, beside others with less data. The manual says so. | Health is demanded there only if all hold the same slots |
| 201001022, 201001085, 201002099 at 21e8275e | Commits waited for good on a full disk. In the two that were traced, a margin of four 16 KiB extents was gone after 25 commits. | Such runs have extents of 1 MiB, as real files do |
| 201003761 at 21e8275e | The replicas grew during a squeeze, and the move waited for room. | Health is not demanded if the replicas have grown |
| 205001252 with `--squeeze`, and 206002441, at 7b222523 | A full member was not caught up in 15 s. In the first, its commits alone passed a limit of 6,000 unstored bytes, so it refused pages. The second has that limit too. | Squeezes of disks have the real limit |

A tester, a model that wrote none of these, reviewed them. It found each reason sound, but three excuses too wide. So settings change during squeezes again, a node is taken away whenever the cluster is whole, and only squeezes of disks lose the small limit.
Seed 240001361 then failed by my mistake: the node that was taken away was a slot's only member. Now every slot must have three.
The excuse at an uneven brim still does not ask whether the member that is behind is the full one. It also found a false alarm in the model, for a `ZADD` that changes a score and changes it back.
In `regrid chaos` it found that 8923a670 had excused refused deletes in a full prefix, and cut a sample from 1,000 to 200. Both are as before again.

The last row leaves a lead: a full member that refuses one page for a moment's lack of room is tried again only after 5 s.

Not covered: memory's brim in a squeeze, collections of more than a few KiB, restores in pages, users and their rights, and how late a turn or an expiry may end.
CI plays 320 of the new seeds.

### Stories with other seeds and shards

A story has one seed and four shards. The 253 quick ones were played with ten other seeds, half of them with sixteen shards, and all once with sixteen.
The three stories of pace that remain of [the four that once failed](check-links.md) pass with 1, 4 and 16 shards, and now run with each. The fourth went with its rule.

| Story | With other seeds or shards | Verdict |
|---|---|---|
| `OneWrongClockIsOutvotedBesideANodeThatHasGone` | 5 seeds of 12 | [A bug](bugs/own-wrong-clock-forgets-an-absent-vote.md), mended |
| `MembersAtTheirBrimTakeTheEndsOfBoundKeys` | Always with sixteen | Members refuse its proposals on a disk of 90 KB. [Mended](bugs/stories-fail-with-sixteen-shards.md) |
| `SmallWritesGoOnBesideACatchUpThatTheMajorityNeeds` | Always with sixteen: a write gets `UNKNOWN` | [Mended](bugs/stories-fail-with-sixteen-shards.md). It has no lanes, as before an upgrade from release 5 is finished, and a link of 1 MB/s. The write waited behind pages of 250 ms. With four shards it took 778 ms of its 800 |
| `APathThatHasGrownLongerIsNoBacklog` | Often | Its last reads are forwarded over paths on which they take 770 to 800 ms |
| Ten others | Now and then | Not traced. None gave a wrong answer. They met a change of owner, a full disk that the story leaves, or a bound on bytes, frames or time |

### Fresh seeds

| Commit | Seeds | Failures |
|---|---|---|
| 21e8275e | 3,000 from 201,000,000, and most of another thousand | The four above |
| 761fcf53 | 2,000 from 203,000,000 | None |
| 7b222523 | 1,500 with `--squeeze` from 205,000,000; 2,500 from 206,000,000 | The two above |
| Just before a424aa76 | 700 with `--shops` from 207,000,000 | None |
| 6caec36e | 10,000 from 208,000,000 | Three, which are **open** |

Those three gave no wrong answer, and are not traced. Each is a squeeze at the disks' brim in which nodes restart. In 208001742, under a flood of ids, a slot then has no owner for 15 s.
In 208002903 and 208008754 a member is not caught up in that time, though its disk is as large as the others'.

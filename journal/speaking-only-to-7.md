# Speaking only to release 7, and one format 8

## The problem

Release 7 ran beside releases 5 and 6, though [the rule](dropping-protocols.md) was one release back. A model that reviewed the design sorted the 652 bug files by cause: 55 were about older releases and upgrades, and two known issues needed a node of release 6.
The cost lay in the core. The hub had four sets of links and five stages for release 5. Every register asked two flags which format it might write. An export had a second algorithm of 240 lines for owners without views.
The next work changes just those parts.

## Options

| Option | For | Against |
|---|---|---|
| Keep 5 and 6 | They upgrade in one step, under load | Each new message must be right beside three releases |
| Drop them, and give this release no format, as the review advised | No finish, and always a way back | Chained ids, which end a loss in pipelines, need owners that know them. So does the planned work on datagrams and room. |
| Drop them, with a format for each feature | Each can be finished alone | A finish, a fixture and a mixed cluster to test for each, though users only ever see the last |
| **Drop them, with one format 8** | One switch, `release.V8` | Builds between releases cannot read each other's data |

An older cluster goes through release 7, or stops all its nodes once. The code for that was there: `raiseIfOutdated` now goes to 7 instead of 5.

## The plan for format 8

- Whatever nodes newly send each other or store waits for `release.V8`. Until the release is cut, its meaning may change freely, and no fixture has it.
- At version 7 a node must send and store only what release 7 reads, since any node can still go back. `TestAnUpgradeGoesOneNodeAtATimeAndCanGoBackUntilItIsFinished` and the mixed run of `regrid chaos` use the real binary.
- A front end asks `ownersKnow(release.V8)`, and an engine its `Config.Version`. Half of the simulator's seeds start at 7 and finish meanwhile.
- Once it is cut: add its fixtures with `test/e2e/testdata/make-format.sh`, and its commit to `scripts/build-previous-release.sh`. The release after it raises `release.Oldest`, and deletes each test for `V8`.

## What went

The commit "release: speak only to release 7" removed 1,389 lines of Go net, and 650 more of tests and docs. The review's trial had removed 1,183. The packages lost 165 in "clients: drop what served nodes before release 7".
The frame's channel stays on the wire, and is always 0. Clients still send `CAPA keywise`, which release 7 demands. Nodes ignore it.

## Old heads

An expiry of a format before 6 counts from its own proposal. Members asked each other about each such head, and stored an *outage* in the header once none could date it. That was a protocol, and it went. The reader stays, and so does the conversion, which is an ordinary write.

The price is that an unconverted key goes by its owner's date alone. After that owner has rebooted, a lease ends late, and an expiry is refused between its two ends. Neither ends early. Rewriting heads at load was rejected: members would store different bytes under one ballot, and their digests would call them equal.

No command writes such a head any more, so the simulator's stories plant them (`oldheads_test.go`), and the register's tests strip the term before they seal. Random seeds no longer have any.

## Traps

| Trap | What was done |
|---|---|
| A finished release 7 can hold old heads, asks about them, and waits for every answer | It gets an empty one. `TestRelease7GetsItsAnswersAboutOldHeads` has the real binaries: without the answer, new expiries of such a slot keep two ends after a power cut. Its first form passed either way, since its power cuts kept the boot id. With real reboots it failed without the answer in one run of two, probably because release 7 can also learn of the outage from a member's book. `TestRelease7GetsAnAnswerAboutOldHeads` has no such race. The trial answered answers too, which two nodes could have kept up for ever. |
| There was no fixture of format 7, and none of any backup | They came first. |
| The store took "older than `release.Oldest`" to mean "from before format 5" | The trial missed this, and its fixtures opened all the same. Each start on a file of format 5 or 6 would have forgotten its incarnations, and put the disk in doubt. A unit test of the store showed it. `predatesPast` now asks for the format itself. |
| A node can be stopped amid a finish to version 6, whose last calls are gone | Such a finish counts as overtaken. Otherwise it would refuse the raise to 7. |
| A new node of release 7 starts as if at version 5, and by reading may send a notice on channel 4 just after it joins | The transport drops frames of other channels, and keeps the link. |
| `regrid recover` refused a node that would serve torn copies, and the trial dropped that check | It stays, for any node before release 7. An export or import says likewise that the cluster is too old. |
| The tests of Paxos ran with polls and matching takeovers switched off, which no cluster of release 6 or 7 did | They now run as nodes do. Six traces changed, and one test had to make two copies differ to get its survey. |

## One place for the readers

The review proposed a package `oldformat`. The readers fill in private types of `register`, `paxos` and `store`, which call them while they parse. A package would need those types exported, or would import its own callers.
So there is one table, `release.Formats`, and one file named `oldformat.go` in each of the three.

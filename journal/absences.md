# A reboot while two members are away

## The problem

Two of five nodes were down. A third rebooted, and was back in a second with its disk. No slot served until an operator ran `regrid resume`. A zone can be away for days, and machines reboot every week, so this would happen.

Call the five A to E, with D and E away. To A and B, these two histories look the same:

| Harmless | Not |
|---|---|
| C reboots. | C is cut off from A and B, meets D and E, and takes writes with them. Then it comes back on a snapshot from before. |

So no rule can both serve here and let C, D and E serve, if it is to survive one old disk. One of the two must go, and only the choice of when is ours.

## Options

Only the last was built. The rest were argued.

| Option | Verdict |
|---|---|
| Trust a rebooted disk | That is `resume --automatic on`. One reverted volume loses writes. |
| A counter off the disk, in a TPM or at other nodes | Few machines have the first. The second needs nodes outside the slot, which a cluster of five lacks, and a round trip in each commit. |
| C, D and E wait longer than a reboot takes | Safety would rest on clocks, and the wait would be minutes. |
| Take the trust of D and E away, until they have caught up | It needs no new kind of quorum. But it also rules out A, B and D: if C dies as D returns, the slot stops for good, with three sound members up. |
| **Rule out only a majority of the absent and one other** | Of the ten majorities, three go. D and E keep their trust, and count at once beside two others. |

It is one more sum in the tally: a member has a say of 2, a tied one of 1, an absent one of 0, and a majority needs 2. With no note, any majority has that. The note is three bits in each member's roles, so crews and panels follow it with no code of their own.

## When

What is lost is the case in which D and E return just as two of the others are down. That takes four of five down together, or one zone failing within a second of another's return. What is gained takes three down together.
So a note is the better bet whenever it is in force. But a short absence is often part of a storm of faults, in which any three may be next. And a note costs four headers in each slot, two to make it and two to end it.

- **After 30 s** all three are tied. A zone that is silent for 10 s thus costs no header at all, which a story checks.
- **As a member stops**, 2 s are enough, and only that member is tied. Most reboots are announced so. The stop waits for it, within the limits of its hand-over. That is [no longer so](bugs/staggered-stop-leaves-a-majority-down.md) if one of the two was stopped too.
- **It ends** as soon as one of the absent is back under the incarnation that the header names, and before its catch-up. Status calls it behind until then, so a rolling restart waits.
- A node proposes at most 64 headers in 5 ms, within its links' credit.

A machine that crashes in the first 30 s of an absence still needs the operator. So do two that reboot together.

**Slots of three note nothing.** There the note would rule out A and C to save A and a rebooted B, and each takes two faults. The witness would also be one disk, which undoes the promise about two old disks after a growth to five.

## What the argument had missed at first

Each is now a planted mistake, and all but the third and last are caught by the search.

- **One header is not enough.** A and B may hold a note that C never stored. So a second header says that the first was chosen.
- **Ending it takes two as well.** A header counts from when it is proposed, so A, D and E could choose its end, while B and C still took themselves for witnesses.
- **Chosen is not enough either.** While members [vouch](vouching.md), A and B can choose the header and lack older writes. So it is not proven until they have the whole slot.
- **The old rule for lapsed members was too weak beside the new.** C, D, E and a copy of A passed as three trusted and one lapsed. The original A then went on with B and a reverted C. That is two bad disks, which is promised. So trust counts only if the note allows the trusted.
- **`regrid resume` opened the same hole** for C, D and E, with one later revert. It now needs `--accept-data-loss` there, unless the others have answered or are declared lost. The operator may know that they are off, but the nodes cannot.
- **A learner has no say.**

## Checks

| | |
|---|---|
| Real processes: two nodes killed, and 3 s later a third stopped and rebooted | Served at the first try, after 1 s. Before: not in 20 s. |
| The same under 3,000 operations a second: two killed, and 36 s later a third killed and rebooted | All slots served 1.3 s after its start. Of 263,000 answers none was wrong, and no operation failed. One run, on a crowded machine. |
| The search, with five members | Six worlds in CI, of 7,000 to 240,000 states |
| Flips, a new kind of run in the simulator | 23,000 seeds, with no failure |

With five members a campaign has 80 forms, and two campaigns beside two notes did not end in 40 s. So the worlds say which nodes may campaign, fail and note: one of those who stay and one of the absent stand for the rest.
Flips found a note that rules nothing out at seed 38, but one that is proven too early only at seed 3,743. The search finds that in seconds, so it is left to the search.

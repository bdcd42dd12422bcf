# `recover` serves half-done transactions

**Found by** a tester, which was a model (row N14). The majority was lost while the last member caught up. A third of 1,500 transfers were then half done, and a sixth of the renamed keys had neither name.

**Cause.** A catch-up goes key by key, long after the undos have gone. A quorum always has a member that makes up for that. A salvage has none, and nothing on the disk told such a copy from one that is merely old.

**Fix.** An acceptor marks its copy as *torn* before it stores any state out of order, and a sweep clears the mark. `recover` leaves a slot with a torn copy down, names it, and exits with 1. The operator then chooses:

- `--torn drop` drops those copies, so that the slot goes on from its others, or starts empty;
- `--torn keep` serves the newest state that is left of each key, as before.

The mark takes the place of the hard state's pointer, which no release reads while it holds the slot, and each erases at a sweep. So it needs no new format, and works before an upgrade is finished.

**A design that fails.** One permit that founds the slot anew over its torn copy could arrive late, after a `--torn keep` elsewhere, and give the slot two histories. So a drop is a step of its own, which is void once the copy's promise has risen. After it, the rules of `recover` apply unchanged.

**What the search found.** In the new world `a torn copy`, a lost owner's last frame tore a copy after the survey, and the salvage served it. A permit for an untorn copy is now void in that case.
The search also had to learn that a recovery may take back a pair of which the survivor has half. Its invariant that nobody serves half of one is unchanged.

**What is left.** A copy that an earlier release tore has no mark, unless it was a first copy. I did not reproduce that.

**Cost.** One more small record for each catch-up of a slot, and a second command for the operator.

**Tests.** `TestARecoveryServesNoTornCopyUnasked` and that world both fail on the planted mistake of no mark. `TestACopyIsTornAcrossRestartsUntilItIsSwept` and `TestADiscardSparesACopyThatATakeoverMayCountOn` have the acceptor's part.

**The script** exits with 2, since it demands status 0 of a `recover` that now leaves a slot down. With that demand lifted, the slot was named and refused reads. After `--torn drop` it was empty, and after `--torn keep` it had 478 half-done transfers, of which the command had warned.

## A majority with a disk in doubt

`resume --accept-data-loss` did not ask, since it has a majority of copies. But only a sound majority makes up for a torn copy: a disk that is in doubt, or shows a loss, may lack the same half.
`recover` had that hole too, where it resumes with a disk in doubt.

Both now leave such a slot down and name it, by one rule, `UnlessTorn`. `resume --torn keep` goes on. It has no `drop`, since that would end the majority while a silent node may still return; `recover` has one.
`TestATornCopyIsNotServedUnaskedBesideDisksThatMayLackWrites` fails without the rule. It works on surveys.

A second model staged it on three real nodes: the power failed amid n3's catch-up, n1 stayed away, and a `chmod` put n2 in doubt. `resume --accept-data-loss` named the one torn slot, left it down and exited with 1. After `--torn keep` all 1,000 pairs were whole.
The rule only withholds permits, and changes nothing in consensus. The simulator's operator and the search's now go by it too.
The search then found that `DiscardTorn` would drop such a copy while a node was silent. The command never got that far, since it wants every answer, but the rule now says so itself.
A world with a doubt, a torn copy and a lost node did not end in 45 s, with the rule or without.

## A copy that is torn after the survey

That world could never have shown the rule: the search gave up on every recovery beside a majority of bad disks. It now goes on if there are pairs, and forgives lost writes but no half of one.
It also has *stages*: a snapshot, a cut, the write and the tidying come first, in that order. The world `a tear and a doubt` then has 50,594 states, and takes a second. Without the rule it serves half a write.

It did so with the rule too. A late frame of the old owner tore a copy after the survey, and only the candidate looked at its own copy again. Now its prepare asks torn copies to refuse, until the permit's quorum has promised. From then on no earlier owner's frame is taken, and the takeover's own repairs may tear.
The request travels as a resigned epoch that nobody has, so release 7 ignores it: in `TestRecoverWorksBesideASurvivorOfRelease7` its real binary got 32,768 of them. A flag in the promise would have needed the finished upgrade. Both rules have a planted mistake in that world.

# `recover --torn keep` applied an old undo

**Found by** a tester, which was a model, by reading.

**Cause.** Once a bundle is chosen, a plain write to one of its keys gets no undo, while the bundle's own stays a little longer. That is safe if every takeover finds a chosen bundle whole.
A torn copy may lack a piece. The new owner then took the bundle back, which put an old head over the later write's parts. So the key lost a write that the copy had, and could be left in a state that it never had.

**Fix.** The permit says that torn copies are kept. That tenure takes nothing back, and first proposes a settlement of all that it found, so that later ones do not either.
Each key then has the newest state that is left, as the command says. Half a transaction may stay, of which it warns.

**Not taken.** The ballots could show that a key has changed since its last undo. But a take-back looks the same, and a gap between two undos shows nothing. A hash of the state in each undo would be exact, at a cost to every transaction.

**Test.** `TestATornCopyThatIsKeptLosesNoWriteToAnOldUndo` found the key emptied before. It stages the copy in the package's model, and not on real nodes.

## Takeovers without the permit

The takeover is an ordinary one if the owner dies between the salvage and its settlement, or if `--torn keep` resumes a majority with a disk in doubt. That doubt is mostly unfounded, and the take-backs are then needed.

The ballots do show the change, if it has the epoch of the key's last undo: only a later tenure takes back. So a takeover that is about to undo such a key knows that its copies are torn, and acts as with the permit. No sound takeover can meet that, and nothing new is stored.
`TestAnOrdinaryTakeoverOfATornCopyLosesNoWriteToAnOldUndo` fails without the rule. The exhaustive search catches a rule that takes a piece for a later write.

Also thought of: an undo for the first plain write after a bundle, which would record that the bundle is settled. It would cost every transaction's keys one more, and says nothing before a sweep.

## Spent undos

The ballots missed two cases: a change by a later owner, and one between two undos of an owner that had not swept. The same test now stages both, and lost the write in each.

So a change that gets no undo now says so in the key itself. It replaces the key's last undo by a *spent* one, which still counts as a piece but has nothing to take back. A takeover that would lose a spent undo acts as with the permit. That is exact, and replaces the rule on ballots.

| Option | Why not |
|---|---|
| Mark the take-backs instead | Those of release 7 have no mark, so a sound takeover could keep half a transaction. |
| Make such a change a bundle of one piece | It grows the state, so a delete could need room. |

A spent undo is the start of a whole one, so it is shorter, and release 7 reads from it all that a sound takeover needs. It costs the first plain write after a transaction one small part. Undos that release 7 has written are never spent, but last only a moment.

A second model checked that the planted mistake of a recovery by each holder alone, which had to be fitted to the permit, is still caught by the search and by a seed.

**Beside release 7.** Spent undos are stored before the finish, since the loss would otherwise stay open until then. `TestRelease7TakesOverSlotsWithSpentUndos` has its real binary take over after a failover, and after a crash of all.
A build of it that noted each spent undo at a takeover met 44 in one run, and every answer was right.

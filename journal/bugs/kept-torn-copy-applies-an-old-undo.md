# `recover --torn keep` applied an old undo

**Found by** a tester, which was a model, by reading.

**Cause.** Once a bundle is chosen, a plain write to one of its keys gets no undo, while the bundle's own stays a little longer. That is safe if every takeover finds a chosen bundle whole.
A torn copy may lack a piece. The new owner then took the bundle back, which put an old head over the later write's parts. So the key lost a write that the copy had, and could be left in a state that it never had.

**Fix.** The permit says that torn copies are kept. That tenure takes nothing back, and first proposes a settlement of all that it found, so that later ones do not either.
Each key then has the newest state that is left, as the command says. Half a transaction may stay, of which it warns.

**Not taken.** The ballots could show that a key has changed since its last undo. But a take-back looks the same, and a gap between two undos shows nothing. A hash of the state in each undo would be exact, at a cost to every transaction.

**Test.** `TestATornCopyThatIsKeptLosesNoWriteToAnOldUndo` found the key emptied before. It stages the copy in the package's model, and not on real nodes.

**What is left, by reading.** The takeover is an ordinary one if the owner dies between the salvage and its settlement, or if `--torn keep` resumes a majority with a disk in doubt. That doubt is mostly unfounded, and the take-backs are then needed.

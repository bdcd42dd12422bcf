# An id ran twice, ran after `NOTAPPLIED`, or was denied although it ran

Rows 6 and 7 of the list of known bugs. Two testers, which were models, found four forms of it, three of them with no fault:
this one, [other-spelling-runs-an-id-twice](other-spelling-runs-an-id-twice.md), [resolved-id-runs](resolved-id-runs.md) and
[resolve-denies-a-write-that-ran](resolve-denies-a-write-that-ran.md).

**How it showed.** `ONCE pay@T INCRBY k 100` got no reply from a paused node, nor did `ONCE pay:T ...`, which the manual advised for finishing it. Another
node answered, the lane went on, and the paused node woke: the balance was 202, not 102.

**Cause.** Every `lane@` id was taken as a promise that the lane's earlier ids would never matter again, in either spelling. Their receipts were dropped, and left only the fence,
which bound `@` alone. Our clients keep that promise. The manual never asked for all of it. Once a receipt is gone, "ran" and "never ran" are one state,
so for an arbitrary caller early forgetting, a true `NOTAPPLIED` and a late finish cannot all hold.

**Fix.**
- Only a lane whose name starts with `ack~` is forgotten early, and the manual and the clients' specification state its two rules. In any other lane both spellings are one id with a lasting receipt.
  A prefix was chosen over a third mark, because release 4 reads such an id as it always did.
- A fence's refusal leaves a closing receipt. So `NOTAPPLIED` binds the other spelling too.
- What was dropped under the old rule must stay shut out. A receipt has a bit that says whether its lane had declared, and a register has two fences. Receipts without the bit raise the old one, under which a
  plain lane gets `IDEXPIRED` in both spellings, since nobody knows whether it ran.
- The node that takes a request gives its id the old form until it hears of version 5. An owner needs no version: each id says which rule it is under. So it does not matter in what order nodes hear of the finish.

**Tests.** `TestEveryOrderOfAttempts` plays every order of up to eight events (attempts and resolves in both spellings, the lane's next ids, other writers, a failover, the finish) on the real register code, with receipts in the tail and in packs.
The simulator has lanes that respell each attempt, and no longer excuses a fence's refusal after a respelling. Planted mistakes take the parts of the fix out, and are caught there and by two stories in the simulator. Random seeds caught two of them as well, but only after some 2,000 seeds each, which was too slow for every run. `TestALaneThatDeclaresNothingKeepsItsReceipt` and
`TestAnIDThatThePreviousReleaseDroppedStaysShutOut` use real nodes, the second through an upgrade from each earlier release, and one step back.

**Cost.**
- Hand-written `lane@` ids, and clients of earlier releases, take a receipt for each pair of a lane and a key for the retry window, as `lane:` ids always did. So upgrade clients before `upgrade finish`.
- The fix needs version 5. Until the finish every `lane@` is forgotten early, as in release 4.
- Once, at the finish: an id of a plain lane that is dated before it, has not run, and has been overtaken on its key gets `IDEXPIRED`, where it would have run or got `NOTAPPLIED`. The simulator's and the fault runs' checkers allow exactly that.
- Four bytes more in each of our clients' ids, and a write for each refusal by a fence.

**What failed, and what was not taken.**
- My first version believed a closing receipt that was made under the old fence. The test of all orders refused it at once: a late duplicate of a write that ran and was dropped got such a receipt, which after the upgrade denied the write to a caller who had declared nothing.
  So I left none there, and a tester showed what that [cost](declared-id-runs-after-notapplied.md). It also found that the old fence [went on rising](old-fence-rises-past-the-finish.md).
- Storing the time of the finish in the cluster's map, and treating earlier ids as before, would rest on clocks and on how soon each node hears of it. Two fences rest on neither.
- Folding the old fence into the horizon needs no second field, but would give `IDEXPIRED` to UUIDs and to our own clients' unknown writes as well.
- Letting the fence bind both spellings would make `WithID` unable to finish a write on a busy key.
- Noting in the owner's table of lanes which have declared, in place of a bit in the receipt, fails by reading: a new owner fills that table from inherited receipts.

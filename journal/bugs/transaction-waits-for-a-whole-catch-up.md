# A transaction waited for a whole catch-up

Row K35, [admitted](../vouching.md#what-is-left) by the author of vouching, a model. **Mended for transactions and bound keys. Scans still wait.**

**How it showed.** A member returns behind 8 Mbit/s and lacks 30 MB of a slot, whose owner then dies. `SET` went on, but `MSET` of two small keys got errors until all had been copied.

**Cause.** Until its sweep is chosen, an owner has beaten the unfinished writes only of the keys that were vouched for. So a later takeover may find a piece of a bundle that this owner never saw.
Three rules made it unsafe to go on, and the owner waited instead.

| Rule | Danger | Now |
|---|---|---|
| A torn bundle takes all later ones with it | The unseen piece would take a confirmed transaction back | It takes those that follow it in some key, and so on from those. A change always joins the keys in doubt that it reads, so nothing else can depend on it |
| One ballot says up to where bundles are settled | It would cover the unseen piece, and half of that transaction would stay | Before the sweep, the mark lists the tenure's own bundles apart |
| Inherited bundles are whole once the sweep is chosen | One could lose a piece, and take new ones with it | No bundle begins until all keys with inherited undos are vouched for |

An owner of release 6 has the first rule, so this begins at the finish. The new take-back is right for old data too, and is always used.

**Not built.** To let undos pile up until the sweep needs no new mark. But a hot key would gain one with each write, and a limit on them would stop a lease's renewals, which had gone on before.

**Found on the way, by reading.** `Heed` and `overtaken` opened a resent request's key before it was settled. A bound key then followed its lease, which could begin a bundle before the sweep. They now open the key alone. That has no test of its own.

**Tests.** `TestTransactionsAndBoundKeysGoOnWhileTheMajorityNeedsALaggard` fails without the fix. `TestATornTransactionThatTurnsUpLaterTakesNoConfirmedOneWithIt` fails with the old take-back.
`TestAnyTakeoverBeforeASweepLeavesWholeBundles` lets a takeover find any state that it could, and catches five planted mistakes. `TestPairsBeforeASweep` is the exhaustive search; its two registers cannot hold an unseen piece beside a new pair.
My first story of the unseen piece took nothing back: a member that the second owner had swept outranked it. The third owner's majority must have none of those.

A build that always vouches, and holds catch-ups back for 4.5 s of every 6, gave no wrong answer in 4,800 seeds, with over 2,800 such bundles.
On real nodes, six clients made about 15 transfers a second during the catch-up, as many as they made single writes, and all sums were right after two more kills.

**Cost.** Format 7's mark may list 64 tenures; after so many without a sweep, transactions wait again. If an inherited bundle has a large key, all transactions wait for its copy.

## What is left

- Scans, followers of a prefix and exports say what is absent, which only the sweep settles. To vouch for each key of a page would copy its values, and so be the catch-up. That was not tried.
- In that run, the second owner was killed too, and the first restarted. The slot then served nothing for 26 s, until the copy had ended. So it did before the fix, with single writes. It is not traced; a takeover among restarted members is known to list.
- A member that has rebooted cannot vouch.

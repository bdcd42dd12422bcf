# Undos beside the head

## The problem

Spread transfers ran at 0.6 to 0.7 of durable Valkey. Five nodes that shared five cores took 34 µs for one, and 6.4 for a plain write. Two writes, the script and its parsing should be about 15.
Of the profile, 17% added, checked and freed the undos' parts, 8% kept the owner's book, and 6% proposed keys again to drop them.

## Could there be no undos?

Members nearly always take a bundle whole and in order, and the newest of several such copies is whole too. So the first idea was bare pieces, which a member takes only in order. It fails in two places:

- A majority may need a member that is behind. The owner must then copy it pieces that are not chosen, one page at a time. It could add undos then, from its memory, but a takeover may find one piece with its undo beside the other without.
- A restarted owner has no such memory, and its copy may be the only one.

So the earlier state must be on disk, and the aim became to make that nearly free.

| Option | Verdict |
|---|---|
| Keep undos as parts, and store one or two small parts in the record's cell | It spares only the cells. The hashes, the book and the accepts that drop them stay. |
| Members make the undo from the state that they hold | It spares the network's bytes alone, since a record on disk must outlast the one before it. |
| A register that lists the keys in doubt | A takeover may find a piece without it. |
| **One undo beside the head, replaced by the key's next write** | Built, for format 8. |

## The rules, and why

- **What replaces an inline undo calls its bundle settled.** A part may go only once *another* chosen state says that. With one pair in a slot, every second transfer would have waited for it, and fallen back to parts.
  A plain write so leaves a stub of about ten bytes, until the slot's mark is chosen.
- **A take-back leaves a stub too.** The undo that it applies may be all that calls the key's previous bundle settled. Without the stub, the next takeover would take back half of that.
- **A new owner must not look at them all**, since millions may lie settled. Each slot keeps the latest bundle that any has called settled, and the positions of the later ones. Going by the buckets' newest ballots would have walked all of a hot tag.
- **The book has no entry for such a key.** The record says all. A key whose bundle is still in doubt gets parts on top, as before, so hot keys are unchanged.
- **Only a busy owner makes them**, and dropping them is a [chore](chores.md). So an idle or tight cluster behaves as it did.
- **They count as growth**, which parts do not. A member that returns with a full disk would otherwise take one with every key of its catch-up. Found by reading.
- Undos with an expiry or retired parts stay parts, since members and collections look for those.

## Result

`scripts/figures.sh -d 4 transfers transfers-valkey` on a quiet machine of 32 cores, in turn, with 0.1 to 3.9% of steal:

| | Thousands a second | µs of CPU |
|---|---|---|
| 8023ce4b | 304, 351, 384 | 60, 55, 50 |
| With inline undos | 456, 452, 509 | 42, 43, 38 |
| Valkey | 481, 498, 539 | 38, 37, 34 |

**That is 0.91 to 0.95 of Valkey, and the aim of 1.3 is missed.** A transfer now takes just two accepts. On five shared cores a fifth of it runs the script, a fifth takes accepts, an eighth seals, and no function has over 5%.
A map that parsing made for the second key, and scratch space that each book had to itself, were 2% each there. Those and a script's other garbage have gone since.
Together that took one node of four threads from 14.6 µs to 12.9, in one run each, and a run under `perf` had 14.4. A plain write takes 4.1 there, and the script 3. It was not run again at full size.

## Checks

The package's model, in which a takeover finds any state that it could, now has inline undos, stubs and books that close. Two simulated runs in four put chores off throughout, and 7,000 fresh seeds passed, 1,500 of them tears.
`search --pairs ab --inline --writes 2 --tidyings 1 --campaigns 2 --cuts 1` found nothing in 467,862 states. With three writes and two tidyings it had not ended after 50 s. Nine new planted mistakes are caught.
A build that is always busy passed two runs of `regrid chaos`, with 191 faults and 74,000 transfers. The ordinary build is busy there only if the load reaches 10,000 operations a second at a node.

The model passed while a take-back crashed on a key without parts, since each of its keys has two. The simulator found that at its third seed.

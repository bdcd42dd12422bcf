# Several keys at once

A takeover picks each register's state by itself. So an owner that proposed two keys in one batch could be followed by one that served the new
state of one with the old state of the other. No checker could see that: the search had one register, and histories were checked key by key.

The rule that was chosen is in [docs/safety.md](../internal/server/paxos/README.md#several-keys).

## The checkers

| Checker | What was added | Without the rule |
|---|---|---|
| `history.Tag` | Some keys as one object, with leases, bindings and a connection's order on shared keys | |
| `simulate --tags` | Transactions on three accounts, a lease, a setting, a large value and a collection | 16 of 3,000 seeds failed. With the rule 9 did, through the lent receipt below, so at most 16 were tears |
| `simulate --tears` | Single accepts are lost, and owners replaced again and again | The first seed |
| `search --pairs` | A second register through the real `bundle`, and pages of one record | Within 2 s |
| The test of `bundle` | A takeover finds any state since the last chosen ballot, for each register | It catches four subtle weakenings of the rule, each within a second |

Ordinary faults seldom tear anything, since a frame arrives whole. That is why runs of tears exist. With the rule, 8,500 seeds with tags and 4,500 of tears have passed.
All 21 planted mistakes are caught. One was not caught by 1,500 seeds of tears: a piece that counts as firm once it is chosen, though its bundle is not. Members answer a
batch as a whole, so probably no seed chooses half of a bundle. It is planted in `Book.InDoubt`, where the package's own test sees it, and in `execute`'s call, whose story has members acknowledge half of a batch.

## Three designs

All three went through one model without members (29ba7126, removed in 8d8039c1). It demands that after each takeover some order of whole operations leads from what clients were shown to the new state.

**Undos with a manifest.** Each piece has an undo, and a third register lists the bundles with their numbers of pieces. An earlier study had checked this, with up to 22 million states. It was not built,
since the next design is the same with one accept fewer.

**Undos that count.** Each piece says how many there are, and up to which bundle its owner knew them to be chosen. A bundle of which no piece is found needs no list: whatever built on it has
one of its pieces underneath. A register is needed only to settle a slot's last bundle.

**A transaction register.** The results are first one state of a special register, and go to their keys once that is chosen. As first proposed it **fails**, in two ways:

- A transaction reads a plain write that is not chosen. The takeover finds the transaction, and loses the write.
- The same happens to a write that travels with a new owner's sweep.

It passes if a transaction waits for the plain writes to its keys, and a new owner for its sweep.

| Keys | Operations | Takeovers | States: undos that count | The register that waits |
|--:|--:|--:|--:|--:|
| 3 | 3 | 2 | 4,630,682 | 1,478,456 |
| 2 | 3 | 3 | 771,150 | 261,115 |
| 2 | 4 | 2 | 704,974 | 158,762 |
| 3 | 2 | 4 | 683,118 | 182,540 |
| 3 | 3 | 3 | 7,810,163 | 754,707 |

### Measured

The register was built far enough to time (51ea396a, removed in 8d8039c1). It held its keys until their entry was chosen. It had no recovery, did not wait for a sweep, and never dropped a slot's last entry, which flatters it.

Five nodes of four cores on one quiet machine, a script that moves 1 between two keys, three alternating runs of 3 s. Waits are in ms.

| Load | Undos: p50 | p99 | Register: p50 | p99 |
|---|--:|--:|--:|--:|
| One pair, 5,000 a second | 1.1 to 1.2 | 1.9 to 2.2 | 1.5 to 1.6 | 2.2 to 2.3 |
| One pair, 100,000 | 1.8 to 2.3 | 5.9 to 12 | 3.0 to 4.9 | 18 to 24 |
| 100,000 pairs, 20,000 | 1.8 to 2.0 | 3.1 to 3.6 | 1.6 to 1.8 | 2.7 to 2.8 |
| 100,000 pairs, 200,000 | 4.1 to 4.6 | 21 to 30 | 3.6 to 3.9 | 9.1 to 12 |

In the last row undos took 68 to 72 µs of CPU and the register 54 to 60, and 1 to 4 of the register's operations failed in each run.

**So each wins somewhere.** A lone transaction on two keys costs the register three accepts, and undos up to five: two pieces, the mark, and two to drop the undos. The guess had been that
writing twice would make the register lose everywhere, but small values cost little beside an accept.

Undos were kept, because hot keys are what regrid is for. They hold no key, so a plain write never waits behind a transaction, and a failover takes no further round trip.

Writes to one key, `spread-4` in the same runs: 1.63, 1.64 and 1.76 million a second before (42efdfea), and 1.52, 1.73 and 1.75 after. The first of each had 2.6% and 3.7% of steal. The later build has other changes too.

## What it costs

`BenchmarkTransactions` has five engines in one goroutine, and two additions with an id. Its times were taken on a busy machine, and differ by a third between runs. Its bytes are exact.

| | Apart: µs | bytes to a member | Atomic: µs | bytes |
|---|--:|--:|--:|--:|
| A hot pair | 2.4 to 2.9 | 52 | 2.3 to 2.8 | 61 |
| A hot key and a new one | 5.3 to 6.6 | 79 | 24 | 140 |
| Spread | 12 | 101 | 51 to 56 | 215 |

| Change | By itself |
|---|---|
| A slot lists its undos in a list that is weeded, and not in a map | The map was a quarter to a half of a member's time for an accept. The second row went from 17 to 11 µs, while its tidying was stuck; see below |
| No mark while bundles keep coming | 221 to 215 bytes, spread |
| Books and their buffers are reused | 15 to 6 allocations, and no time that could be seen |
| Undos rest for 1 s, not 0.1 | 230 to 202 bytes, spread. Not kept: replaced values would be held for ten times as long |

Next would be to let members drop an undo by themselves, once they hear that it is settled. That spares up to three of the five accepts, but an undo could then be no part of the state's hash.

### Spread transfers

They ran at 0.7 of durable Valkey, and a spike without undos, which is unsafe, was 2.1 times as fast. Safe ways to do without were thought through, and none was built:

| Option | Why not |
|---|---|
| Members take a bundle whole | They nearly always do. It is repairs and a candidate's fetches that tear, and those go by single registers. |
| Each piece carries the others' new states | It would have to be found by a new owner and be dropped later, as an undo is. |
| Only one of two pieces has an undo | A takeover may find the other alone, with nothing to show that it is torn. |
| Undos in one register of the slot | A takeover may find a piece without it, unless that is chosen first. That is the transaction register above. |
| An undo in the record, and not in a part | It spares two cells and a hash for each piece. But it needs a second form of undo for states with parts, and every reader of a record must know of it. The most promising, and [since built](inline-undos.md). |

The profile showed that most of the cost was cache misses around the undos, and not the undos. In `BenchmarkTransactions`, with 400,000 a second on a busy machine, in µs for five nodes:

| | 100,000 pairs | Bytes to a member | A million keys, paired at random |
|---|--:|--:|--:|
| Two additions apart | 12 | 148 | |
| Before | 45, and 35 beside the last row | 287 | 47 |
| Undos rest for 1 s, and nothing else changes | 39 | 243 | |
| **All of the following** | 22 | 233 | 29 |

- **A slot lists its undos by their keys' positions**, and strikes one off as it goes. Weeding the old list looked each entry up in the table, which was an eighth of the time.
- **An operation's other keys are prefetched**, and so are the list, a key's second undo, and what the seal needs.
- **Small undos rest for half a second, and stay while their key is in use.** That was refused before, since replaced values would be held for long. So it is now only for a slot whose undos
  hold none, while the node has under 65,536 keys with undos and nobody is short of room. That bounds a new owner's work too.

Five real nodes that shared four cores made 105,000, 99,000 and 118,000 a second, in turn with 78,000, 77,000 and 88,000 of 5fa246dc. That has the same day's changes to plain writes in it too.

**The aim of 1.3 times Valkey is missed.** At full size, one run under `perf` made 280,000 a second at 68 µs, and Valkey 492,000 at 37 on the same host. The old build was not timed there.
The profile is flat: a quarter runs and seals operations, a fifth takes accepts, and an eighth serves sockets. Two plain additions cost about 20 µs, so the aim leaves some 9 for the script and the undos.

## Choices in the building

- **An undo knows nothing of what a state means.** It is the earlier head, and lists of parts. So values, splices, leaves and receipts need no code of their own. Replaced parts stay, so that overwriting 1 MiB does not send 2. Only packs are copied, since searches would find them.
- **Members at their brim do not count undos as growth.** A delete of two keys adds some, and a majority that refused it would stop the slot.
- **Working copies are pinned beside the workbench**, where keys evict each other by their hash. A write to one key pays a few tests of empty fields.
- **Queues of operations that are put off merge** when one operation names keys of several. That keeps each key's order with no graph of waits.
- **A bound key names its lease, and the lease knows nothing.** Using the key pins both, so the rule for reads covers it.

## Backups

An export reads a large slot in pages, and large values one by one. Beside eight writers of transfers, five of five exports had a wrong sum.

| Option | Why not |
|---|---|
| Read the slot again if a transaction ran | A hot tag would never be exported |
| Read the keys that transactions touched again, in one last request | No bound on that reply |
| A true snapshot | Every write would have to look for one |

So a *cut* sets a state aside only before a write that names several keys. It lives in the owner's memory, so the export spools the slot and starts it again after a failover.

At first every slot with a value outside its head needed a cut, and so a `SCAN` of its own. With 30,000 values of 3 KB among 300,000 small ones, on two cores, an export took 8.5 to 9.2 s, where ed15fc2's took 3.0 to 3.5.
Pages now hold values of up to 32 KiB: 2.8 to 2.9 s against 2.5 to 3.0, both from the new nodes. Without the large values it is 2.0 to 2.2 against 1.7 to 2.0.

A large collection is set aside by [sharing its parts](bugs/export-tears-a-large-collection.md).

## Mistakes on the way

- **A lent id's receipt was not stored** if its first key was only read, so a failover ran the transaction twice. Nine seeds found it before it landed.
- **A receipt is a change.** A transaction with an id that only reads must still join the keys that are not firm, or its saved reply can show a write that was lost. Found by reading; it is now a planted mistake.
- **A hot key stopped the tidying.** The queue waited until its first key had no undo that must stay, which a key in every bundle always has. The benchmark's bytes were too good, 117 for 140, and that went unnoticed until the code was read again.

## Expiries that are taken back

Members forgot a tenure's clock once no head named it, so a restored lease began again. An expiry of format 5 counts from its proposal, and so did the same.

- **Undos count as names.** The table reports each that comes or goes, since it alone sees drafts and whole sets go. Looking through a key's parts at each accept would cost a hot key all its packs.
  An undo gives no mark: while the file is loaded there is no date yet, and a mark at zero would end leases early.
- **An undo restates a format-5 head**, as a write would, and says when. Members take a mark from that, and store it. Converting the key by a proposal of its own would have needed no new field. But a countdown that
  may have missed an outage must stay in format 5, or the member that has run on can no longer date it. Each member dates such a take-back by its own mark, since the new owner may have none.
- **A cut had the same gap**, for the states that it sets aside. Its owner now forgets no tenure meanwhile.
- **Loading forgot tenures too.** The flag that ends the loading was set by the first record. A file that has turned over lists all tenures before their states, so with four or more a restart lost their losses and anchors.

# Who gets the slots of a zone

## The problem

With two of five nodes gone, `CLUSTER SLOTS` grew from 469 bytes to 103 KB, just when every cluster client asks for it. For a quarter of each dead node's slots the heir was dead too, and the rest ranked by a hash of each slot.

## Options

| The rest rank by | Runs for those 1,638 slots | Shares |
|---|--:|---|
| A hash of the slot, at ed15fc2 | about 1,100 | Even |
| Their places in the map; argued | 2 | One survivor may get all: 6,554 slots against 4,915 |
| A hash of each 64 slots; argued | about 18 | By chance, a few hundred apart |
| **Turns, for each 64 slots** | 26 at most | 5,450, 5,467 and 5,467 |

The reply then had 2.6 KB, or 3.7 to 4.3 with 50 hot slots. The order of the turns is reversed after each round, so that two members share evenly if the third is far or unfit.
Members that disagree on the order would campaign together, so the hash stays until `upgrade finish`.

## Hot slots

[Heirs](heirs.md) were chosen for one owner's failure, and could stand in its zone. Now they stand elsewhere, and a zone's owners allow for each other. The table has the hot slots of the busiest survivor, in a model with
1,000 random choices of slots, or 200 for the last row. The nodes stand 2, 2 and 1.

| Heirs | 10 hot: zone gone | One node gone | 50 hot: zone gone | One node gone |
|---|---|---|---|---|
| For each owner alone | 4; 5 or 6 in 21% | 3 | 17 in 30%; 19 to 21 in 21% | 13 |
| For the zone as one | 4 | 3; 4 in 16% | 17 | 14 |
| **The zone's other owners count half** | 4 | 3 | 17 | 14 |

The price is the last column, since three nodes now share what four did. Real nodes gave 17 to 19 in five runs before, and 17 in three runs of the second row.

## Balancing without the steward

If the frozen zone had the steward, three new hot slots took 4.7 to 5.7 s to spread, in four runs. The next steward called the first before each change, until its timeout, and the change went round the ring only as far as a frozen node.
Skipping both gave 2.8 to 3.2 s. They were not timed apart.

## The way back

Slots return at about 2,000 a second, beginning a second after the thaw, and all were back within 6 to 7 s in most runs. Hot slots wait for their turn like the others. In one run of eight, with these changes and on a very busy machine, a survivor kept 1,075 slots for over 10 s; the likely cause is [probation](check-room.md#found).
Under overload, in 8 thaws of 14 the thawed node cut one of its new links within 0.3 s. That survivor counted a second loss, and alone doubled the probation from 2 s to 4, once to 8. Not tried: a loss within 2 s of a return need not count.

# Floors, first versions and cursors tell a user a little about others' keys

Reported by a tester (a model), in row 67, with no script. **Reproduced, and left: it breaks no promise.**

**What shows.** A user with `~promo:*`, on one node:

| Done by another user | Seen |
|---|---|
| A key is changed 41 times | Nothing: `REG.FLOOR` is 0. |
| It is deleted | `REG.FLOOR` is 42 for any name in that slot, and the user's next new key there has version 43. |
| 500 keys are put in a slot | Nothing: the cursor goes on to the next slot. |
| 5,000 keys are | The cursor stops within the slot, at a place in the order of the keys' hashes that those keys decide. `SCAN` lists only the user's own. |

So a user can learn the highest version that was deleted in a slot, and that a slot has over 2,048 records. In such a slot, cursors give away up to 32 bits of some keys' hashes, against which a guessed name could be checked. No name or value is shown.

**Why no promise is broken.** The manual promises `NOPERM` for others' keys, and that `SCAN` and exports leave them out. It says that `REG.FLOOR` needs no right to the key.

**Why it is left.** A key never has a version twice, and a deleted key leaves no record, so a new key must start above all that its slot has deleted. To hide that takes a record for each deleted key, for ever.
A cursor could be rounded, but a user can still find a page's end by placing keys of its own. It could be encrypted, but any node must continue it, and it would still show that a page had ended. The manual's page on security names both.

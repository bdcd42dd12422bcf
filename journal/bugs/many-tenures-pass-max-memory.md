# Tenures can take a small node past its budget

**Found by** a tester, which was a model, from a cost that [expiry.md](../expiry.md) admitted. They are [now counted](../reserving.md#tenures).

**How it shows.** Three nodes with `--max-memory 128MiB` restarted 16 times, and 14,000 keys with a long expiry were set in between. Nearly every key then names a tenure of its own. One or two runs of each, on three nodes:

| Build | Peak of a node, in MiB | At rest |
|---|--:|--:|
| ed15fc2 | 111 to 122 | not read |
| With tenures | 123 to 128 | 104 to 106 |
| With [anchors](cut-after-a-step-ends-keys.md), and a slot's whole book stored at each start | 156 to 180 | 115 to 118 |
| With only the changed anchors stored, as now | 136 to 150 | 112 to 115 |

Other work landed between the second row and the third. The script, with 20 restarts, gave 138 MiB, and 106 without expiries.

**Cause.** A tenure takes 72 bytes of Go's heap, 16 for its anchor, and the slack of its list. None of that counts as data, so the limit lets in as many keys as before.
Each change of all owners can add 16,384 of them to a node that holds every slot, or about 2 MiB and the collector's margin. That does not grow with the budget, so the smallest nodes feel it first.

**Why it is not simply counted.** A tenure is forgotten only when its slot gets a new one. Deletes would then not give its room back, and a node could stay full. Either forget it with its last key and count it, or have the newest owner take old terms over.

# An export held a state of a large collection that never was

## How it showed

The manual said that an export of a collection over 1 MiB "is no snapshot", and elsewhere that a backup holds all of a transaction or none. A script that moves an amount between two fields of one hash breaks the second.
Beside eight such writers on 40,000 fields, five of five exports had a wrong sum: 19, 1, -10, -1 and -10.

## Cause

The collection came in pages, each of its own moment. A [cut](../transactions.md#backups) set a key aside only before a write that names several keys.

## Options

| Option | Verdict |
|---|---|
| Compare the pages' versions, and read again | Never wrong, but a busy collection is never exported. **Kept as the check.** |
| Copy the collection into the cut at its first page | Up to 64 MiB in one step, and twice that free, at every export. A step of 100 ms loses the slot, and with it the cut. |
| Page by the leaves' ids, and keep those that are dropped meanwhile | The least memory. But every seal would look for a reader, and the exporter would decode and sort leaves. |
| **Share the parts, as a member's draft does** | The cut's *mirror* copies only the lists of parts, about a quarter of the size. It inherits each leaf that the original drops. Writes have no new test. |

The mirror gets a copy of the owner's directory of leaves, since [making one](../large-collections.md#a-new-owners-directory) takes 35 to 120 ms for a million members.
A transaction on a large collection and another key used to copy all of it into a cut. It now makes a mirror too.

A set of parts has one twin at most. A second export at the same time copies, and so does a draft that is forked before a deposed owner has ended its cuts.

If there is no memory for a mirror, pages are read from the live state, so a full cluster can still export a collection that is at rest. One that changes then fails the export after eight readings, with the reason.

Pages could add up to more than the limit, so imports took twice that. That allowance is gone.

## Cost

A hash of 1.3 million fields and 51 MB took 7,300 transfers a second, on three nodes that shared four cores with the load and the exports. Three exports took 4.1 to 5.0 s, and each had the sum 0.
No slot changed owner. The transfers' p99 was 9 ms, and their longest wait 84.

## Tests

`TestABackupHoldsOneStateOfALargeCollection` gave the sums above. `TestACutHoldsALargeCollectionStill` is the simulator's story, with the planted mistake "pages of different states".
`TestAMirrorOutlastsChangesDraftsAndCompactions` checks the sharing.

# With one disk full, a dead node's replacement could not join

A new find, by a tester (a model). One disk of three had 48 MiB, for 24 MB of values. Another node was killed and started with an empty disk. It stayed `joining`, and 1,702 slots had no owner.

It has two causes, each with its own file and tests: [the brim at 40% of a disk](full-member-cannot-stand-in.md), and [a map that could not grow](full-disks-refuse-new-nodes.md).

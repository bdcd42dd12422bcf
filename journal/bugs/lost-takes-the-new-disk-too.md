# `node remove NAME --lost` gave up the name's new disk too

Found by a tester, which was a model.

A disk was replaced, and during the refill the new node was down for a moment. `--lost`, meant for the dead disk, took every disk of that name that did not answer. The sound one could never start again.

The name is all that the command had, and it cannot tell which is meant. Taking only the `replaced` disk would be wrong where [that is the sound one](stopped-newcomer-replaces-a-sound-disk.md), and a repeat would take the other.
So it refuses, and lists the ids with their states. That costs the operator one more command.

`TestANameOfTwoSilentDisksDeclaresNeitherLost` failed with both disks lost. The tester's script passes. The fault run, which means every disk of the name, now answers the refusal with each id.

# After `upgrade finish`, an original that had rebooted under release 3 counted again

**Found by** a tester, which was a model, three times of three.

**How it showed.** Under release 3 a node moves by `cp -a`. Its old machine reboots, and the original is refused as a copy. The cluster is upgraded, and that is finished. The copy saves a write with another node, and both die.
The original starts on this release beside the third, and a plain `resume` serves the old value.

**Cause.** The refused start drew an incarnation and kept no past, so the disk cannot show that it is superseded. [The doubt that makes up for that](old-node-names-an-original-too-soon.md) ended as soon as the node heard of the finish, in which it had had no part.

**Fix.** That doubt goes by the disk too. A member whose past since its grant is forgotten tells its last grant whatever the version, and so is in doubt wherever the header has a later naming.

I first asked only whether the disk tells no past. That hid the planted mistake of a disk which never tells one, so the rule now asks for the mark of an erased past itself.

**Cost.** A sound disk that last had a grant before a reboot under an earlier release, and that fails between its next naming and its grant, is in doubt in those slots also after the finish.

**Tests.** A case of `TestASupersededOriginalNeverCountsAgain` and the search's world "a finished upgrade". Both fail with the old rule, which is a planted mistake. The tester's script now gets "in doubt: n1", and loses nothing.

The tester also judged two tests looser since the earlier fix. The mistake of a past that is untold until the finish is planted by itself again, and `TestAnOriginalIsSupersededDuringAnUpgradeToo` again checks that a sound member does not take itself for superseded.

## What is left

By reading, and not tried: an old owner names an original that has not rebooted, and it has still not caught up when that owner has been upgraded and the upgrade finished. Its doubt then ends too early.

A cluster that comes straight from release 3 or 4 to 0.6.0 [keeps that doubt until the grant](../dropping-protocols.md#a-fifth-trap). One that goes through release 5 should be healthy before it finishes there, which the manual asks for.

The lead needs running nodes of releases 4 and 5, and a finish by release 5. Since 0.8.0 no node runs beside those, so none of this release's code takes part in it.

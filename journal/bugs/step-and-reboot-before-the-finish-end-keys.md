# Before the finish, a step and a reboot ended keys early

**Found by** testers, which were models, and left as a stated limit in [expiry.md](../expiry.md). It lost data.

**How it showed.** In a cluster that was still at version 5, the clocks stepped forward and all members rebooted, in either order. Keys with time left were gone.

**Cause.** Until the finish, owners kept release 5's rule: once no member can date a key, it goes by the time of day. Format 5 has no place for an anchor or for the first time of day, so a step cannot be told from an outage.

**Fix.** A head of format 5 keeps both of its ends, before the finish as after it. The special case is gone. Format 5's own mark "unsure" says so, and release 5 reads it.

| Option | Why not |
|---|---|
| Store the steps beside the keys | Release 5 must still open the file. |
| Keep them in memory | A step before the reboot is forgotten, and so is one after it at the next restart. |

**Cost.** After a reboot of all members at version 5, a key that outlived it is refused from its deadline for the length of the outage, even under right clocks. `SET` still replaces it.

**What is left.** An owner that still runs release 5 or 6 applies its own rule. No later release can stop it.

**Tests.** `TestAStepAndAPowerCutEndNoKeyOfFormat5`, which fails without the fix. Nine stories and two unit tests demanded an end on time in format 5, and now demand the refusal; in format 6 they are as before.
The header's outage now serves only leases and owners of release 5, so four planted mistakes about it are caught by other tests. One went with its code.
I had run too few tests, and the full CI showed three more: the fixtures of old formats have a key that is now refused for its last second and a half, and two more planted mistakes went uncaught. Those got a new story and a stricter check.

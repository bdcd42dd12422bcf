# One refused script took 200 MiB, and unseated its owner

**Found by** a tester, which was a model.

**How it showed.** A script set a high bit in each of 365 keys. It was rightly refused, for changing over 2 MiB, but nodes of 128 MiB reached 278 MiB, and three calls caused up to 38,000 takeovers.

**Cause.** The 2 MiB were checked only at the operation's end. Until then only its time bounded it, and new memory is charged as if it were only read.

**Fix.** An operation on several keys is refused as soon as the strings that it has changed have taken 8 MiB, each at its largest.

| Also thought of | Why not |
|---|---|
| Refuse at 2 MiB | A script that makes a few large values and deletes them again works today. |
| Charge new memory at its true time | It would still allow about 27 MiB in each slice, and the error would speak of time. |

**Cost.** A script that passes 8 MiB of strings on its way, and leaves under 2, is now refused. Collections are not counted here, since their changes are charged by their real work.

**Test.** `TestAScriptIsStoppedBeforeItsChangesTakeMuchMemory` ran into the limit of time before. With the fix the tester's script had 102 MiB resident, no takeover, and a longest wait of 30 ms for another client.

# An import said "restored" of a key whose name had become a channel

**Found by** a tester, a model. A key lay under a prefix of channels, and was absent at the import. Someone had subscribed to its name. The import printed "restored 1", and the key was not there.

**Cause.** The channel refused the restore, which is only for absent keys. But no scan or dump shows a channel, so the import took the refusal for one by its own earlier try.

**Fix.** To a restore, a channel is absent, as it is to the rest of a backup. Its subscribers are closed, as by a delete. To count it as kept would have been true, and would have lost the key for the sake of a name that nobody had written to.

**Test.** `TestAnImportRestoresAKeyWhoseNameHasBecomeAChannel` failed before.

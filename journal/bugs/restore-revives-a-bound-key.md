# A restored lease brought back keys that had ended with it

**Found by** a tester, which was a model.

**How it showed.** A lease was released and restored at once, by `REG.RESTORE` or by an import. Its bound keys were there again, unless something had read them in between.

**Cause.** A bound key is deleted when it is next opened and its lease has another token. The restore brought the token back first.

**Fix.** A restored lease has [a new token](import-revives-a-superseded-token.md), and a stored binding never matches the exported one.

**Tests.** `TestARestoredLeaseHasANewToken`. The script passes in both modes, and so does `import-revives-a-bound-key.sh`.

**Cost.** That of the new token.

# go-redis's renewals skipped the program's hooks

**Found by** a tester, which was a model.

**How it showed.** With a hook that puts a prefix before keys, every block lost its lease at its first renewal. No release had this.

**Cause.** Renewals went [through a client of their own](../renewals-have-their-own-path.md), which had none of the hooks.

**Fix.** They go through the program's client, whose last hook hands them to the block's pool. go-redis adds hooks only at the end, so the package adds that one again at the client's first block. It knows that it is last by the code that follows it, and otherwise does nothing.
Two ways were thought through and not built. Copying the key from the request misses a hook that replaces commands. Asking the program's client only after a refusal could renew another's lease that has the bare key and the same token.

**Cost.** After a hook that is added later than the client's first block, renewals use the program's pool, as in release 8. So do those of a `WithTimeout` copy that was made between a hook and the first block. A late renewal's second try is then not forced onto TCP.

**Test.** `TestABlocksRenewalsPassTheProgramsHooks` in `test/clients/go`.

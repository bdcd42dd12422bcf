# An import of a prefix binds a key to another holder's lease

**Found by** a tester, which was a model.

**How it showed.** `presence:{d17}` was bound to north's lease `dispatch:{d17}`. In another cluster south held that lease, with the same token. After `import --prefix presence:`, north's key lived as long as south's lease.

**Cause.** [The earlier fix](import-binds-keys-to-anothers-lease.md) listed the leases that were known to have ended, and looked only at those that it imported.

**Fix.** The import lists the leases that are known to be held: those of the file, in its scope or not, that have the same holder here. Every other bound key is left out, and counted.

**Cost.** An export of one prefix lacks leases from outside it. Keys that are bound to those are left out even in their own cluster. Their holder in the file would have needed a format that release 6 cannot read. A tester rightly [called that a bug](prefix-backup-loses-its-bound-keys.md).

**Test.** `TestAKeyIsNotBoundToAnothersLeaseOutsideItsPrefix` failed before. The script passes.

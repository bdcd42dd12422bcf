# `import --from --replace` kept old values of keys that expired meanwhile

**Found by** a tester, which was a model. About 600 of 3,000 keys kept a trial's value, and the import reported success.

**Cause.** The first listing of the Redis decided which keys to spare. One that expired before it was read was then neither deleted nor written.

**Fix.** The copy notes the keys that it has read. If a listed one is not among them, it looks for others again at its end, by those alone. `--replace` deletes them, and `--overwrite` fails.

**Cost.** A second set of hashes, and in that case one more scan.

**Test.** `TestACopyReplacesAKeyThatVanishesMeanwhile`.

**The same for a key that is left out.** Another tester found that a key which had grown too large kept a trial's value. The import failed, but did not say that. `--replace` now deletes it too. The test is `TestACopyThatReplacesKeepsNoOldValueOfAKeyThatItLeavesOut`.

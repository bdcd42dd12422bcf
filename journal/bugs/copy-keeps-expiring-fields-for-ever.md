# A copy makes expiring fields permanent

**Found by** a tester, which was a model (row N22): 193 to 297 of 50,000 hashes kept a field that had ended in the source.

**Cause.** `HPTTL` follows the read of the hash. A field that expired in between gave -2, which passed for "no expiry".

**Fix.** Only -1 means that. Any other reply leaves the hash out, and names it.

That alone would name each hash whose own expiry came in between, and so fail copies of healthy sources now and then. An `EXISTS` follows, and a hash that is gone counts as gone.

**Cost.** One more command for each hash.

**Test.** `TestACopyNamesAHashWhoseFieldExpiresAsItIsRead` failed before. The script passes, with 46,233 hashes named and none kept wrongly.

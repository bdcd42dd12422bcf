# A block that had ended kept its lease for ever

**Found by** a tester, which was a model.

**How it showed.** A JavaScript block left a `BLPOP` without a timeout on its client. Its lease of 2 s was still held 20 s after the work.

**Cause.** The release waits behind the work's commands, and [the lease was renewed until it was answered](full-pool-costs-a-lease-beside-a-down-slot.md). Python had the same rule for a blocking pool.

**Fix.** Both renew for 10 s more at most, which is twice the default timeout. The lease then runs out. Sending the release apart would let it pass the work's writes.

**Cost.** A block whose release waits longer than that and the rest of the lease gets `LeaseLost`.

**Test.** "end though the release waits for ever" in `test/clients/node/leases.test.js`, and `test_a_lease_is_not_kept_for_a_release_that_waits_for_ever`.

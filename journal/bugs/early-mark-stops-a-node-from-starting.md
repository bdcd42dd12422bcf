# A node panics at every start, after transactions before a sweep

**Found by** a tester, which was a model. No release had the panic.

**How it showed.** Two of five real nodes could not start again, after 45 s of cuts, pauses and kills beside a narrow link. Every member has the same records, so all of a slot's could have failed.

**Cause.** For old formats, loading looks at each record's first byte to see whether it has an expiry. It did so with the mark of settled transactions too, whose head is ballots. With one ballot, the rest of that misreading failed.
[The new mark](transaction-waits-for-a-whole-catch-up.md) has more, and they passed for a lease's moments. Its next change released one that had never been held. Some 27,000 seeds of the simulator had not met such a mark.

**Fix.** Loading leaves the mark alone. Tidying already did, and scans and followers go by the key's space. **Cost:** none.

**Test.** `TestTheMarkOfBundlesIsNotLoadedAsARegister` failed before. The script passes.

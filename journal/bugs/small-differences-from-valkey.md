# Small differences from Valkey

**Found by** a tester, which was a model. `MATCH [a-z_-]` and `MATCH [\a-z]` listed other members than in Valkey. The cursor `+0` and a score of 6,000 digits were refused.

**Cause.** The classes of patterns were read as a shell does. In Valkey a dash makes a range even with the closing bracket, and an escaped byte starts none. The parsers of cursors and scores were stricter.

**Fix.** `MATCH` reads classes as Valkey does, and both arguments are taken. The patterns of `users.acl` keep their reading, or the upgrade would have changed users' rights in silence.
A score of 5,120 bytes or more that has an exponent is still refused: Go's parser keeps only 800 digits and caps the exponent, so it might give a wrong number.

**Cost.** A program that relies on a last dash in a `MATCH` must escape it.

**Tests.** `TestOddArgumentsMeanWhatTheyDoInValkey` failed before. `TestADashAtTheEndOfAClassGrantsOnlyItself` failed while rights shared the new reading.

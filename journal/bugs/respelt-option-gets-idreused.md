# A repeat with an option in another case got `IDREUSED`

**Found by** a tester, which was a model, with `ZADD NX`, `LMOVE LEFT RIGHT`, `COPY REPLACE` and `ZUNIONSTORE AGGREGATE MAX`.

**Cause.** These commands travel with their words as they came, and the receipt hashed those bytes.

**Fix.** From the upgrade's finish on, a receipt has the hash of `command.Meaning`, which folds the case of options, and not of members or values. A repeat is compared with the hash of its bytes too.
To fold the words before sending them would have parted repeats from the receipts of release 6. Options in another order, and numbers in another notation, still make another command.

**Cost.** Writes of collections and transactions are hashed in a few pieces. It was not timed.

**Tests.** `TestARepeatMayRespellAnOptionButNoMember` fails with the old hash. `TestSpellingsHaveOneMeaningForGood` pins the new one.

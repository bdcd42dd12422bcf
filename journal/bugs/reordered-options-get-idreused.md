# A repeat with its options in another order got `IDREUSED`

**Found by** a tester, which was a model.

**How it showed.** `ZADD k NX CH 1 m` was repeated under its id as `CH NX 1`, or as `NX CH 1.0`.

**Cause.** The owner parses such arguments, so the receipt's hash covered their text, and ignored only its case.

**Fix.** They are given one spelling first. That covers `ZADD`, `ZINCRBY`, `ZREMRANGEBYSCORE`, `ZUNIONSTORE`, `ZINTERSTORE`, `COPY`, and the three commands that add floats. It starts at `upgrade finish`, as the hash of meanings does.

**Test.** `TestSpellingsHaveOneMeaningForGood`, whose numbers have changed; no release had stored them. Its spellings had different hashes before. The script passes.

**Cost.** Under an id, such a write's numbers are parsed once more. That was not measured.

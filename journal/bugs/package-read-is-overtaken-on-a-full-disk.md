# On full disks, a pipeline deleted items that it failed to read

**Found by** a tester, which was a model.

**How it showed.** Of 100 pairs of `HGET` and `HDEL`, 99 reads got `TRYAGAIN`, and all deletes ran.

**Cause.** [The earlier fix](package-read-is-overtaken-at-a-limit.md) let a read's plain reply count after `OOM` or `ERR` for its receipt. A full disk says `TRYAGAIN`.

**Fix.** A plain success also counts after a refusal, unless an earlier attempt is in doubt.

**Test.** `reads-between-deletes` has that refusal too, and failed before in all three languages. The script passes.

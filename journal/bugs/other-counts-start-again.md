# Some counts still start again after the clocks step back (open)

**Found by** a tester, which was a model.

**How it shows.** After a step back, an expired count starts again for `INCREX` with `BYFLOAT`, and for a booking that names an extended shift's former end.

**Cause.** [The register](quota-starts-again-within-its-shift.md) keeps only an integer's last deadline, and compares it only when an integer is added.

**Fix.** None has been tried. To refuse every earlier deadline too would shut a key for a year, after clocks that were a year fast.

**Test.** `test/known/bugs/other-counts-start-again.sh`, which is expected to fail.

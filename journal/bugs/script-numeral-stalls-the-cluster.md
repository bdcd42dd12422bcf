# One numeral let a script stall the cluster

Part of row 51. Found by a tester (a model), with `script-numeral-stalls-the-cluster`.

**How it showed.** A loop that added the text `13123636384240176637e276` to itself ran for 0.9 to 1.8 s, and others' writes waited as long.

**Cause.** strconv falls back on long arithmetic when 19 digits do not decide the result. Scripts paid for that only beyond 24 bytes of text, and this numeral has 20 digits in 24 bytes.

**Fix.** The charge goes by significant digits, which is what strconv goes by.

**Test.** `TestNumeralsThatMayBeSlowCostMore` failed before. The script then took 22 to 58 ms on shared cores.

**Cost.** A numeral of 20 digits or more takes 1,000 of a script's 300,000 steps.

The same tester timed [two more loops of this kind](script-work-is-undercharged.md).

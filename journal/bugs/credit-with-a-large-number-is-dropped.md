# A budget took credits with large numbers for repeats

**Found by** a tester, which was a model. Five credits of 100, numbered by Unix nanoseconds, left a balance of 100.

**Cause.** The recipe compared their numbers as Lua's doubles, which are exact only below 2^53.

**Fix.** It compares their lengths and then their digits. It had already refused leading zeros.

**Test.** The case `large credits` of `TestRecipes`.

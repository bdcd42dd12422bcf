# An `EXPIRE` after a saved write was refused

**Found by** a tester, which was a model. f835d525 did not have it.

**How it showed.** A cache had a limit of 1 MiB, and 20 clients each wrote 20 KB and then set its expiry. After 12 s, 60% of the limit was entries that would never expire.

**Cause.** [A fix](expiries-pass-a-prefix-limit.md) refused first expiries from 105% of a limit. The writes that are under way take a small prefix further than that.

**Fix.** That part was undone, as worse than its bug. They are refused from 125% again.

**Test.** `TestAWriteThatPassesAPrefixsLimitCanStillGetItsExpiry` fails without the fix. The script passes.

# Expiries and indexes pass a prefix's limit

**This is open for expiries**, whose fix [was undone](expire-after-a-write-is-refused.md).

**Found by** a tester, which was a model.

**How it showed.** A full prefix went to 125% by `EXPIRE`, and to 188% by transactions that replaced strings with sorted sets of as many bytes. In one run with a larger limit, other keys then got `OOM`.

**Cause.** `footprint` counted neither an expiry nor a sorted set's index. A first expiry was refused only from 125%.

**Fix.** `register/cost.go` counts both, and `cost.exceeds` judges them for a node, a disk and a prefix alike. First expiries got a twentieth beyond any limit, and the script's prefix ended at 105%.

**Tests.** `test/known/bugs/expiries-pass-a-prefix-limit.sh`, `TestASortedSetsIndexCountsAtAPrefixsLimit`.

**Rejected, by reading.** To count an expiry as growth. A prefix that fills between a program's `SETNX` or `INCR` and its `EXPIRE` would then keep that lock or count for ever, and a team could not make room by expiries.

**Rejected too.** To charge each key for an expiry from the start. Teams with small keys would lose much of their room at the upgrade.

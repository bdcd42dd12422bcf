# Expiries and indexes pass a prefix's limit

**Found by** a tester, which was a model.

**How it showed.** A full prefix went to 125% by `EXPIRE`, and to 188% by transactions that replaced strings with sorted sets of as many bytes. In one run with a larger limit, other keys then got `OOM`.

**Cause.** `footprint` counted neither an expiry nor a sorted set's index. A first expiry was refused only from 125%.

**Fix.** `register/cost.go` counts both, and `cost.exceeds` judges them for a node, a disk and a prefix alike. First expiries may take a twentieth beyond any limit. Past that, an operation must free what its expiries take. The script's prefix now ends at 105%.

**Tests.** `TestExpiriesTakeAPrefixOnlyALittlePastItsLimit`, `TestASortedSetsIndexCountsAtAPrefixsLimit`.

**Cost.** A team that is over 105% must delete before it can give keys their first expiries.

**Rejected, by reading.** To count an expiry as growth. A prefix that fills between a program's `SETNX` or `INCR` and its `EXPIRE` would then keep that lock or count for ever, and a team could not make room by expiries.

**Rejected too.** To charge each key for an expiry from the start. Teams with small keys would lose much of their room at the upgrade.

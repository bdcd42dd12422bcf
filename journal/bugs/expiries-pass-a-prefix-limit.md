# Expiries and indexes pass a prefix's limit

**Found by** a tester, which was a model.

**How it showed.** A full prefix went to 125% by `EXPIRE`, and to 188% by transactions that replaced strings with sorted sets of as many bytes. In one run with a larger limit, other keys then got `OOM`.

**Cause.** `footprint` counted neither an expiry nor a sorted set's index. A first expiry was refused only from 125%.

**Fix.** `register/cost.go` counts both, and `cost.exceeds` judges them for a node, a disk and a prefix alike. A key without an expiry counts 20 bytes more toward its prefix's limit, so to give it one takes no more room. The memory that is reported stays the true one.
The script's prefix now stops at 81%, and has 101% with its expiries. That script judged by the growth between the two, so the test that replaces it goes by the limit.

**Tests.** `TestExpiriesDoNotTakeAPrefixPastItsLimit`, `TestASortedSetsIndexCountsAtAPrefixsLimit`.

**Rejected, by reading.** To count an expiry as growth. A prefix that fills between a program's `SETNX` or `INCR` and its `EXPIRE` would then keep that lock or count for ever, and a team could not make room by expiries.

**What failed.** To refuse first expiries from 105% [was undone](expire-after-a-write-is-refused.md).

**Cost.** A prefix holds up to a fifth fewer of the smallest keys without expiries, from the upgrade's first restart on. The changelog says to raise such a limit.

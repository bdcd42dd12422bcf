# Expiries and indexes pass a prefix's limit

**Found by** a tester, which was a model.

**How it showed.** A full prefix went to 125% by `EXPIRE`, and to 188% by transactions that replaced strings with sorted sets of as many bytes. In one run with a larger limit, other keys then got `OOM`.

**Cause.** `footprint` counts neither an expiry nor a sorted set's index. A first expiry is refused only from 125%.

**Open.** The test is `test/known/bugs/expiries-pass-a-prefix-limit.sh`.

**Rejected, by reading.** To count an expiry as growth. A prefix that fills between a program's `SETNX` or `INCR` and its `EXPIRE` would then keep that lock or count for ever, and a team could not make room by expiries.

**Not tried.** To charge each key for an expiry from the start, and to count the index in `footprint`.

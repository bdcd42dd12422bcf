# go-redis failed once replies took over a second

**Found by** a tester, which was a model (row 37 of the known bugs).

Cause, fix and test are in [slow-replies-fail-at-default-timeout.md](slow-replies-fail-at-default-timeout.md).

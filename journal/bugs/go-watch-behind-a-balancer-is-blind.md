# A Go watch tried every hidden address before the balancer

**Found by** a tester, which was a model.

**How it shows.** It takes 12 to 17 s to start on five nodes.

**Cause.** The tour went back to an address only after all others.

**Fix.** After one that has never answered comes one that has.

**Tests.** `TestAWatchComesBackFromEachAddressThatHasNeverAnswered` failed before. In the script, watches now take 1.8 to 2.3 s, since the first try still strays.

# A lone `DBSIZE` of go-redis is zero

**This is open**, and there was no time to try a fix. **Found by** a tester, which was a model. A stock `ClusterClient.Do("dbsize")` gave 300, 0 and 0, as on f835d525.

**Cause.** `leaveToCounter` takes the same client's earlier count for part of a sum.

**Test.** `test/known/bugs/goredis-lone-dbsize-is-zero.sh`.

# A lone `DBSIZE` of go-redis is zero

**Found by** a tester, which was a model. A stock `ClusterClient.Do("dbsize")` gave 300, 0 and 0, as on f835d525.

**Cause.** A cluster port took the same client's earlier count for part of a sum.

**Fix.** It refuses every stock client's count, and says what to call. Three lone counts at once look just like one sum, so no shorter wait would do. The steward's note of counts is gone.

**Test.** `TestClusterPortRefusesEveryStockCount` failed before. The script passes.

**Cost.** The sums of go-redis, Lettuce and `redis-cli --cluster` get that error, where they were right.

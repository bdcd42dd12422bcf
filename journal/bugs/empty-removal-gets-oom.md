# A removal from an absent collection got OOM at a prefix's limit

**Found by** a tester, which was a model. Through a package, `LPOP` or `HDEL` of an absent key got `OOM`, while `DEL` was answered.

**Cause.** Its id leaves a record with only a receipt, and of the removals only `DEL` might do that.

**Fix.** So may every write to a collection that cannot add data, up to the same bound of 125%.

**Test.** `TestRemovalsFromAbsentCollectionsAreAnsweredLikeDeletes`.

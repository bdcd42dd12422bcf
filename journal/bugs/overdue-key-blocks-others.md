# One overdue key failed MSET, FLUSHALL and its prefix's followers

**Found by** a tester, which was a model.

**How it showed.** After a power cut past one key's deadline, with a member away, `SET` replaced the key but `MSET` was refused, `FLUSHALL` stopped at it, and `PSUBSCRIBE` gave none of 2,000 sound keys.

**Cause.** Only a command by itself was asked whether it needs to know that the key is there. The flush sent deletes whose replies tell that.

**Fix.** Each step is judged by the same rule as a command, and the flush's deletes tell nothing. The test also showed that a `REG.SET` with a lost `IFLEASE` gave an overdue key's version. That is now refused.

**Tests.** `TestAnOverdueKeyCanBeReplacedAmongOthers` and `TestAFlushDeletesAnOverdueKey`.

**Not fixed.** The script still fails, at `PSUBSCRIBE`. A follower takes a key that is not listed for absent, and one that is listed for present. Nobody knows which is so, and messages have no third form.
So the prefix is refused, as an `MGET` with that key is. The error now names the key, which a `SET` replaces.

**Later.** Another tester's `overdue-line-blocks-a-free-lease` showed that an overdue waiting line refused all its waiters. Such a line is now used as it is, since waiters that have gone are passed. The test is `TestAnOverdueLineKeepsNobodyFromAFreeLease`.

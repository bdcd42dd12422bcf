# A refused WATCH aborted the next transaction in node-redis's pool

**Found by** a tester, which was a model, by reading. It reproduced with `createClientPool`. No write was lost, since the transaction was refused.

**Cause.** A refused `WATCH` aborts its `EXEC`, and a caller that gets the error sends neither that nor `UNWATCH`. The other packages forget it when the pool hands the connection out.

**Fix.** So does this one, in the pool's `execute`. **Test.** "a refused WATCH does not outlast a return to node-redis's pool".

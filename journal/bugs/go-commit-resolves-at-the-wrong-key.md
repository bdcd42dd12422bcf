# A Go `Commit` ran twice

**Found by** a tester, which was a model.

**How it shows.** A transaction starts with `Query("TIME")` or a read-only script. After a lost reply, `Resolve` says "not applied" though it ran. After a `TRYAGAIN` as well, the client sends it under a new id.

**Cause.** The client guessed a spelled command's key. The node keeps the receipt at the first real one.

**Fix.** `Exec` and `Query` take their keys from `COMMAND`, which is asked again once any connection has ended. A write with unknown keys is only repeated. If the nodes cannot be asked, the error names a stand-in that `Resolve` refuses.

**Cost.** One round trip before the first spelled command, and after each lost connection.

**A wrong turn.** At first an unknown command went to a fixed node. An import during an upgrade then failed, since its probe relied on reaching the key's owner. The first argument still picks the node, and nothing else.

**Tests.** `TestAGoErrorNamesTheKeyThatHasTheReceipt` failed for all five forms. The script passes, but its deaf relay now swallows `COMMAND`, so its first half sends no transaction. With a `Query` beforehand, both halves run, and count once.

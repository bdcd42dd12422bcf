# The case `address-map` failed now and then

**Found by** CI, which failed on it (row 2 of the known bugs). A tester, which was a model, then found a way for it to fail.

**How it showed.** `TestCases/node-redis-cluster/address-map` said that the client had dialled an address without mapping it. Alone, the case passed 300 of 300.
Mixed with `blind-subscriber`, and with only 1,000 ephemeral ports, it failed 2 of 200.

**Cause.** The test. It counts every connection to its hidden proxies, whoever makes it. All proxies took their ports on 127.0.0.1, so a new one could get
the port of a scene that had just ended, whose client was still dialling it. CI's log was not kept, so that this is what happened there is likely, and not shown.

**Fix.** Each scene listens on a loopback address of its own, out of a million. The check is as strict as before: one connection to a hidden proxy fails the case.
Keeping the ports bound until the suite ends would not have been enough, since other tests' clients dial the freed ports of killed nodes.

**Test.** The case itself. I did not repeat the tester's run with few ports.

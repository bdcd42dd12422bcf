# A child that was forked while a lease's thread dialled could hang for good

**Found by** a tester, which was a model. It is [the scouts' mistake](scout-hangs-a-forked-child.md) in an older place.

**How it shows.** A worker holds 18 leases with blocking redis-py over TLS, and forks children while the nodes are restarted in turn. 17 of 2,007 children hung inside OpenSSL 3.0. With six leases, none of 1,569 did, and nor did any of 4,171 with OpenSSL 3.6.

**Cause.** A lease is renewed by a thread of the package's. A fork copied a lock that this held while it dialled, and waited only for scouts.

**Fix.** One rule covers all the package's threads, in place of the wait for scouts. They dial, ask a provider, encrypt and decrypt only inside a gate, and wait for replies outside it. A fork shuts the gate, and waits until nobody is inside.
There are two gates, and the one for dials is shut first. With one, a fork that waited for a silent node's handshake would hold up every renewal meanwhile.

| Considered, and not built | Why |
|---|---|
| Wait for a whole renewal, as for a scout | In an outage that is the whole timeout. It may also be waiting for a connection that the forking thread has. |
| Wait for a moment with nobody inside, and shut nothing | In an outage one dial follows another at once. |
| Cover the program's own threads | A fork would stall them, and the program knows of those. |

**Cost.** A fork waits for the dials under way: over TLS to a frozen node, half a second or more. After 5 s it goes ahead, so a provider that hangs for longer can still pass its lock on.

**Tests.** `test/clients/python/test_forks.py` holds a renewer in each of the four places, and all four failed before.
In the tester's script, on two crowded cores, 5 of 765 children hung with the old code. Beside it none of 450 did with the new, whose forks wait, and then none of 745 in a second run.

# A client without a password stayed at a stranger that wanted one

**Found by** a tester, which was a model, by reading. The developer, a model too, showed it with a Valkey that had a password and took a node's address.

**How it showed.** The client named its keys to the stranger, and gave the caller `NOAUTH` from then on, while its own cluster served. Nothing ran there.
It takes a client that does not set its connection up, since a refused greeting makes it leave. A regrid node with passwords speaks only TLS.

**Cause.** The packages let `NOAUTH` pass as the reply to `CLUSTER ID`, so that a program which has yet to log in is told so. The Go client was right.

**Fix.** Once the cluster has given its id without a login, that reply fails the check.

**Test.** `other-cluster-locked` failed before in all ten kinds of package client.

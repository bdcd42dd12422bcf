# A child that is forked while a lease's thread dials can hang for good

**Found by** a tester, which was a model. **Open.** It is [the scouts' mistake](scout-hangs-a-forked-child.md) in an older place.

**How it shows.** A worker holds 18 leases with blocking redis-py over TLS, and forks children while the nodes are restarted in turn. 17 of 2,007 children hung inside OpenSSL 3.0. With six leases, none of 1,569 did, and nor did any of 4,171 with OpenSSL 3.6.

**Cause.** A lease is renewed by a thread of the package's. A fork copies a lock that this holds while it dials, and waits only for scouts.

**Why it is open.** No fix was tried. Left to try: have a fork wait for any dial or call of a credential provider, and for nothing else. That would also shorten [the wait that swallows signals](fork-swallows-a-signal.md).

**Test.** `test/known/bugs/renewer-hangs-a-forked-child.sh`.

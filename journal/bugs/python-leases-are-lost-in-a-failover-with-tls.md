# Python lost leases in a failover with TLS

**Found by** a tester, which was a model.

**How it showed.** An asyncio process held 200 leases of 3 s, and its node froze. It lost 7 to 200 of them, and none once a context was made cheap by `SSL_CERT_FILE`.

**Cause.** redis-py 7 builds an `SSLContext` for each connection, and its blocking client for each dial. That loads the system's certificates, for 15 to 30 ms, in the event loop.

**Fix.** A client's dials share one context. A new one is built when a setting or a file of certificates changes, and after it has refused a node. A class of connection of the program's own, and OCSP, are left to redis-py.
A context that lasts for a second would need no look at the files, but the blocking client gets one only from a handshake that has succeeded. In a failover all its threads would miss together.
The tester's case then lost no lease. Each block still has its own connection, so a failover costs a few handshakes for each. A root that is removed from the system's store is trusted until the context is next built.

**Test.** `test/clients/python/test_tls.py`. The tests of forks caught a thread in `load_verify_locations`, which a second dial no longer calls. They catch it in `wrap_socket`.

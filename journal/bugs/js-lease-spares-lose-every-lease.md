# Spare clients cost a JavaScript process all its leases

**Found by** a tester, which was a model.

**How it showed.** One process held 1,000 leases of 3 s over TLS, and its node froze. All were lost. Without the spares, none was.

**Cause.** Each lease whose renewal was late opened a whole client. The handshakes kept the event loop busy, which made the others late. That was [an earlier fix](refused-key-costs-a-js-holder-its-lease.md).

**Fix.** A client's renewals share [a path of their own](../renewals-have-their-own-path.md), and the spares are gone. In the tester's case no lease is now lost, the process has 24 descriptors at most, and its slowest other call takes 0.53 s.

**Test.** "share a connection with those of other blocks", in `test/clients/node/leases.test.js`.

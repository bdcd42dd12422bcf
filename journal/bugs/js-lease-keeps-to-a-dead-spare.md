# A JavaScript lease kept to a spare that had never connected

**Found by** a tester, which was a model.

**How it showed.** After an outage of 4 s, node-redis's cluster client served again, but its lease was lost 10 s later. So was one of a program that had logged in by `client.auth()`, with no fault.

**Cause.** A spare was a duplicate of the client. That has the library's rules for reconnecting, which may give up, and lacks a login that the program has sent itself. The lease never went back from it.

**Fix.** Renewals have [a path of their own](../renewals-have-their-own-path.md), which is the package's own link. It dials again for as long as there is a renewal, with the greeting that the client's socket has seen.

**Test.** "have the login that the program made", in `test/clients/node/leases.test.js`.

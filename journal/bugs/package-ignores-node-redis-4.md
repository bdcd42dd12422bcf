# The package took node-redis 4, and added no ids

**Found by** a tester, which was a model.

**How it showed.** With node-redis 4 and no TLS, `exactlyOnce` was accepted and did nothing. With 4.7 and 5.1, `multi()` threw a `TypeError`.

**Cause.** The package replaced `net.createConnection`, and that version calls `net.connect`. Nothing checked a version, and `package.json` named no peers.

**Fix.** The package declares its peers. It also reads the version of the copy that makes each client, since another library may bring its own, and refuses one that it has not been tried with. It replaces `net.connect` too.

| Library | What trying other versions showed | Now |
|---|---|---|
| ioredis 5.11, 6.0 | A `Cluster` gives its subscriber no `family`, so that was a stock client, in silence. | The package passes it on, and takes 5.11 to 6. |
| node-redis 5.12, 6.0 | Of the package's and the sockets' tests, only that of `rejectInFlight` failed, an option that these lack. | It takes 5.12 to 6. |
| redis-py 6.4, 7.0, 7.3, 8.0 | pip knows the range, but the package itself took any of these. | The import refuses all but 7, from 7.4. |
| go-redis | Not tried. `go.mod` has Go choose 9.24 or later, and another major version has other types. | No change |

Two tests of the sockets cannot run on ioredis 5.11, whose stock `Cluster` also fails at a `connect` right after a `disconnect`.

**Cost.** Versions that may have worked, such as ioredis 5.4, are refused.

**Test.** `versions.test.js` has the oldest libraries and older ones, and failed with both before. `test_versions.py` failed too.

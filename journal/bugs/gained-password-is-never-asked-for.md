# A connection that began without a login never asked its provider again

**Found by** a tester, which was a model. It saw this in redis-py; all three packages had it, and the Go client did not.

**How it shows.** A client reaches the cluster through a tunnel, and its credential provider gives nothing at first. The cluster is restarted with `--creds`, and the tunnel takes up TLS. Every write then gets `CLUSTERDOWN`, where stock redis-py logs in.

**Cause.** A new link asked the provider only if there was a login. And a node that says `NOAUTH`, in a cluster that once needed none, is taken for another cluster's, so the library never saw that error.

**Fix.** After such a `NOAUTH`, the connection's links ask the provider. The write that was under way goes through, and the cluster's id is still checked before a key is named.

| Considered, and not built | Why |
|---|---|
| End the connection, as at `WRONGPASS` | The write under way would fail, and a stranger at one address would cost every connection. |
| Always ask the provider | A link would log in after the program's `RESET`, or send a password before the cluster takes one. |

**Test.** `gained-password` failed before in all ten kinds of package client.

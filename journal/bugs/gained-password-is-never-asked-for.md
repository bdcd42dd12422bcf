# A redis-py connection that began without a login never asks its provider again

**Found by** a tester, which was a model. **Open.**

**How it shows.** A client reaches the cluster through a tunnel, and its credential provider gives nothing at first. The cluster is restarted with `--creds`, and the tunnel takes up TLS. Every write then gets `CLUSTERDOWN`, where stock redis-py logs in.

**Cause**, by reading. Only `WRONGPASS` makes a connection start afresh, and a new link asks the provider only if there was a login.

**Why it is open.** No fix was tried. Left to try: treat `NOAUTH` in the same way.

**Test.** `test/known/bugs/gained-password-is-never-asked-for.sh`.

# Scripts that may use undeclared keys stall a shared connection

**Found by** a tester, which was a model. **It is open.**

**How it shows.** With nodes 2 ms apart, 700 callers of one agent each ran a small script. Another caller's `INCR` took 4 s. A loop over `KEYS` is enough, which release 7 ran at full speed.

**Cause.** A node puts such a script off until all earlier commands of its connection are answered (`front/roaming.go`), and that wait counts toward no deadline. The client sends them on the connection that all callers share.

**No fix was tried.** The client knows which scripts roam, and could send them apart.

**Test.** [`roaming-scripts-stall-a-shared-connection.sh`](../../test/known/bugs/roaming-scripts-stall-a-shared-connection.sh), expected to fail.

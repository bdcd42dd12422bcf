# The Go client cannot finish a slow upload

**Found by** a tester, which was a model. Releases 7 and 8 have it, and the suite skipped the case for this client.

**How it showed.** Behind an uplink of 2 Mbit/s, a `Set` of 1 MB began again and again, and failed after 30 s.

**Cause.** A connection counts as dead after 3 s without a reply. Only the steps of the agent and of go-redis got a connection of their own for the second try.

**Fix.** So does any call of over 64 KiB that has met a silence, [once it is 1.25 s old](large-write-waits-for-a-frozen-node.md). The node must first answer a greeting, and the upload then has all the time that is left.
To count acknowledged bytes as life would spare the first try, but a proxy acknowledges what it has not passed on.

**Cost:** a node that freezes just after that greeting holds the call until its deadline. The upload took 10 s, where a stock client takes 4.

**Test.** The case `slower-upload` now runs for the Go client too, and failed before. The script passes.

# The packages take a slow upload for a frozen node

**Open.** **Found by** a tester, which was a model. At 5 Mbit/s, a `SET` of 1 MB that stock clients make in 1.7 s gets `UNKNOWN` in every package. So do some of 20 such writes at once at 100 Mbit/s. The answer is true, and nothing is lost.

**Cause.** The half second of silence runs while the request is still on its way. Another node answers the small greeting, so the upload starts again there, and no try gets enough time.

**Considered, and not built.**

- *Bytes that the socket takes are a sign of life.* The kernel's buffer can take the whole value at once. What the node has acknowledged needs `SIOCOUTQ`, which Node.js does not offer, and a balancer acknowledges for a frozen node.
- *Ask the silent node on a second connection, and stay while it answers.* That keeps a client on a dead socket of a healthy node, which `lost-reply` and `dead-socket` forbid.
- *The same, for a time that grows with the bytes sent.* This is the likeliest, but needs a lowest rate, and the second connection shares the full link. There was no time to test it in three languages.

**Test.** `test/known/bugs/slow-upload-is-taken-for-silence.sh`.

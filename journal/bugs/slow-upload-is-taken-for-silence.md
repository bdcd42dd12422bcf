# The packages took a slow upload for a frozen node

**Found by** a tester, which was a model. At 5 Mbit/s, a `SET` of 1 MB that stock clients make in 1.7 s got `UNKNOWN` in every package. So did some of 20 such writes at once at 100 Mbit/s. The answer was true, and nothing was lost.

**Cause.** The half second of silence runs while the request is still on its way. Another node answered the small greeting, so the upload started again there, and no try got enough time.

**Fix.** A batch with a word of over 64 KiB leaves a silent node once. The next node has just answered a greeting, and is heard out until the deadline. The Go client already waited longer after a silence.

**Not chosen.**

- *Bytes that the socket takes are a sign of life.* The kernel's buffer can take the whole value at once. What the node has acknowledged needs `SIOCOUTQ`, which Node.js does not offer, and a balancer acknowledges for a frozen node.
- *Ask the silent node on a second connection, and stay while it answers.* That keeps a client on a dead socket of a healthy node, which `lost-reply` and `dead-socket` forbid.
- *A time that grows with the bytes sent.* That needs a lowest rate, and slows the first failover.

**Test.** `slow-upload` failed before in every package. The tester's script passes.

**Cost.** A slow upload is still begun twice. If a second node freezes under a large write, just after it has answered, the write gets `UNKNOWN` at its timeout, and commands behind it wait.

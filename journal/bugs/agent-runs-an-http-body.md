# The agent ran the body of an HTTP request

**Found by** a tester, which was a model, before the agent's first release.

**How it showed.** A `POST` to the agent's loopback port, with `DEL k` in its body, deleted `k`. A web page can have a browser send that.

**Cause.** A node closes the connection at `POST` or `Host:`. The agent passed those on as unknown writes, so the node closed the connection that all clients of that login share, and the agent went on with the next line.

**Fix.** The session refuses them itself and closes, also within a transaction or behind `ONCE`.

**Test.** `TestTheBodyOfAnHTTPRequestIsNotRun`.

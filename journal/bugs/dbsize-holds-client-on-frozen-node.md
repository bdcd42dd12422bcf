# `DBSIZE` kept a client on a frozen node for a minute

**Found by** a tester, which was a model (row 39 of the known bugs).

A healthy node may take that long, and nothing checked it meanwhile. Now it must answer `PING` on a second connection every half second. If it is silent there, the client tries another as in [slow-replies-fail-at-default-timeout.md](slow-replies-fail-at-default-timeout.md).

The test is `frozen-walk`. Behind a balancer the second connection may reach another node, which [needed another rule](dbsize-behind-a-balancer.md).

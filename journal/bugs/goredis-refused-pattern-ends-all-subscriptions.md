# One refused pattern ended all of a package's subscriptions

**Found by** a tester, which was a model.

**How it shows.** A subscriber's node dies, and it asks for a pattern that nodes refuse. Its key then gets only errors. All three packages did so.

**Cause.** Each new link took the refusal for the node's failure.

**Fix.** After `ERR` or `NOPERM` the link asks for each subscription by itself, and ends only those that are refused. So it does for a new one that three nodes have not taken, if there are others.

**As before,** a confirmed prefix without a majority holds up its connection's other subscriptions, which get errors meanwhile.

**Tests.** `refused-pattern`, `no-room-for-pattern` and `withdrawn-pattern` failed in each language. The script passes.

# A JavaScript follower that connected anew missed keys or deletions

**Found by** a tester, which was a model. No release had either fault.

**How it showed.** ioredis connected anew in an outage, and never got the prefix's unchanged keys. And if its first listing was cut off and the next took over a second, it missed a deletion.

**Cause.** Both mishandled what earlier sockets had told. A pattern that [the package confirms itself](js-follower-is-lost-by-a-reconnect-in-an-outage.md) had no mirror yet, so nothing was marked to be told again.
And passing news on [during a long listing](large-prefix-is-never-followed.md) forgot every pattern that was not yet confirmed.

**Fix.** A mirror starts from what was inherited wherever one is needed. Only the end of a subscription forgets that.

**Tests.** "a pattern that is restored in an outage is listed anew" and "a listing that is cut off keeps what earlier sockets have told" failed before. Both scripts pass.

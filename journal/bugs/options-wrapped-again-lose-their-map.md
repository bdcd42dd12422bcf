# JavaScript options that were wrapped again lost their address map

**Found by** a tester, which was a model, by reading [the fix for cloned options](cloned-options-lose-the-package.md). I reproduced it in both libraries, with a spread as well as through JSON.

**How it showed.** After `exactlyOnce` on a copy of wrapped options, which the manual asks for, a client that left its first node dialled the others' addresses unmapped. Behind NAT it would not have reached them.
And an ioredis `Cluster` that was made from a JSON copy without that call never connected, and said nothing.

**Cause.** The package takes `natMap` or `nodeAddressMap` away from the library, and kept it only in a closure. A `Cluster` takes a `Connector` that is no class for a node that is down, and tries for good.

**Fix.** The options keep the map under a name of their own. In JSON they also get a `scaleReads` at which a `Cluster` throws, and which says why.

**Tests.** "options that are wrapped again keep their natMap", the same for `nodeAddressMap`, and "options that have lost the package make no client without it" failed before.

**Cost.** A JSON copy loses its `scaleReads`, which has no effect with the package. A map that is a function is lost in JSON, as it is without the package.

**Not tried.** [Bundled Clusters that are never connected at once](bundled-clusters-share-guards.md) still go unnoticed.

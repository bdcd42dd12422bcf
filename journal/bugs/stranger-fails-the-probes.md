# A client with no password failed the probes

**Found by** a tester, which was a model. It kept 63 requests half sent, and opened a connection each millisecond.

**Cause.** The port made room among the connections that awaited a request. A probe does that throughout its handshake, so it was the only one. [The earlier fix](half-sent-http-shuts-out-probes.md) spared only the newcomer.

**Fix.** The host that has most connections loses its oldest, whatever they do.

**Test.** `TestAProbeInItsHandshakeOutlastsAStrangersNewcomers`. The script passes.

**What is left.** A stranger with the prober's own address, or with 64 addresses, can close a probe by opening 64 connections while it lasts.

**Cost.** A long request, such as a profile, can be cut before newer idle connections of its host.

# Half-sent HTTP requests shut out the probes

Part of row 51. Found by a tester (a model), with `half-sent-http-shuts-out-probes`.

**How it showed.** 64 connections each announced a body and did not send it. Every `/healthz` then failed.

**Cause.** To make room, the port closed the connection that had waited longest for a request. With 64 in the middle of one, that was the newcomer.

**Fix.** Room is made before the newcomer is listed: from those that wait, or else from the oldest request.

**Test.** `TestHalfSentRequestsMakeRoomForNewOnes` failed before. The script then had 0 of 10 probes fail.

**Cost.** With 64 requests under way, a long one such as a profile can be cut.

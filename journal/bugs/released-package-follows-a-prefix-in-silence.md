# Release 5's packages followed a prefix, and got nothing

**Found by** a tester, which was a model.

**How it shows.** `PSUBSCRIBE` is confirmed, and no state or error follows.

**Cause.** They take it for a command with one reply.

**Fix.** A node refuses it after `CLUSTER ID` without `CLIENT CAPA keywise`, as it does several keys.

**Tests.** `TestClientsOfRelease5CannotFollowAPrefix` fails without it. The scripts pass, as do their controls.

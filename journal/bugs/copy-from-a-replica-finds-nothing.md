# A copy from a replica took nothing, and succeeded

**How it showed.** `regrid import --from` named a Valkey replica that could not log in to its primary, which had 3,041 keys. It printed `copied 0`, and exited with 0.
A replica that has lost its link answers in the same way with old values, which no count would give away.

**Cause.** A cluster's primaries were looked up, but a plain server was taken as it was named.

**Fix.** A plain replica is refused. Accepting one whose link is up would need a look at the link throughout the copy, and `ROLE` or `INFO`, which the manual's user may not send. `HELLO` gives the role to any user.

**Test.** `TestACopyRefusesAReplica`.

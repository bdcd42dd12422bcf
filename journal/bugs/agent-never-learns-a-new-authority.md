# The agent never learnt a new authority

**Found by** a tester, which was a model.

**How it showed.** The manual's steps to change the authority were followed, for the agent's `ca.pem` too. New logins failed from step 2. Tickets hid that for the others until `--new-ticket-keys`, and then every command got `CLUSTERDOWN` for good.

**Cause.** The agent read `--ca` once. Nodes and scheduled backups read theirs anew.

**Fix.** It reads the file at each handshake, and keeps the last good one while that is unusable. Go's `tls.Config` cannot change its roots, so the check moves to `VerifyConnection`.
`client.LoadTLS` stays as it is, since programs may set fields of what it returns. The manual now says that those need a restart.

**Cost.** A read of a small file for each new connection.

**Test.** `TestRenewedTLSFollowsItsFile`, which fails with `ClientTLS` in its place.

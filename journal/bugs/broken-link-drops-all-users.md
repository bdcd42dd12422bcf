# A broken link dropped all users

**Found by** a tester, which was a model. `users.acl` was a symbolic link, and its target went away. Every node dropped its users within 6 s, while the status was healthy and `creds --check` passed.

**Cause.** The file is optional, and reading a broken link gives the error of an absent file. `metrics.password` had the same mistake.
The tester's lead was true as well: a damaged certificate beside a sound one in `ca.pem` was passed over in silence, by Go's `AppendCertsFromPEM`.

**Fix.** A file is absent only if its name is. A file of authorities is refused if any block in it is damaged. A running node then keeps its credentials, and says so.

**Cost.** A node, a tool or `client.LoadTLS` no longer starts with such a file.

**Tests.** `TestALinkToNothingIsABadFileAndNoAbsentOne` and `TestADamagedAuthorityBesideASoundOneIsRefused` failed before.

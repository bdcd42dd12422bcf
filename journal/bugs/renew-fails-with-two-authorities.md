# `creds --renew` failed while `ca.pem` had two authorities

**Found by** a tester, which was a model, once and with no script.

**How it showed.** "private key does not match public key", in the middle of the manual's own steps for a change of authority, if the old one came first in the file.

**Cause.** `tls.X509KeyPair` takes the first certificate for the key's.

**Fix.** Each certificate is tried.

**Test.** `TestRenewFindsItsAuthorityAmongSeveral` failed with that same message before.

# A login by `OnConnect` fails after a change of password

**Found by** a tester, which was a model. **It is open.**

**How it shows.** A go-redis client of the package sent datagrams. After the manual's three steps, a write got `WRONGPASS`, though the hook had the new password.

**Cause.** The package learns of a retired password when a node hangs up, and a client that sends datagrams has closed its idle connections.

**No fix was tried.** `NoDatagrams` avoids it.

**Test.** [`own-login-fails-after-a-rotation.sh`](../../test/known/bugs/own-login-fails-after-a-rotation.sh), expected to fail.

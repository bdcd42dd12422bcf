# A transaction with a read-only first key gets `UNKNOWN` after a restart (open)

**Found by** a tester, which was a model.

**How it shows.** A user with `~promo:* %R~surge:*` is idle while its node restarts. Its next transaction, which reads `surge:` and then writes `promo:`, gets `UNKNOWN` at once from a package. The tester saw it in the Go client too, under load. On release 6 such a call always fails.

**Cause.** The call is first sent with its id at the first key. A lost attempt puts it in doubt. After `NOPERM` it may then not move the id, and the user may not resolve it at that key.

**Fix.** None has been tried. To move an id that is in doubt could run the call twice, if the user's rights have changed. A client could instead put the id at the first written key from the start.

**Test.** `test/known/bugs/read-only-first-key-fails-after-a-restart.sh`, which is expected to fail.

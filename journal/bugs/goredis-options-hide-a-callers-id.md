# go-redis from options alone hid that an id may have run

**Found by** the models that built it; the journal had it as left. A tester, also a model, wrote the script.

**How it shows.** A repeat under the caller's id meets a full pool, and gets the pool's error with no `UNKNOWN`.

**Cause.** Only `New` adds the hook for such errors.

**Fix.** [Only a client from `New` connects](goredis-copy-sends-the-password-in-the-clear.md).

**Tests.** `TestCopiedOptionsKeepTheirTLSOrDoNotConnect`. The script no longer compiles; with `New` it gets `UNKNOWN` and the id.

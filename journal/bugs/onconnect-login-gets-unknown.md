# A login by `OnConnect` cost a write at each change of password

**Found by** the models that built it; the journal had it as left.

**How it shows.** Each pooled connection gives one `UNKNOWN`.

**Cause.** The write went into a socket that the node had closed, and no link could log in to ask about it.

**Fix.** For such a client, the pool's check looks at the real socket, as go-redis does unwrapped. go-redis then connects anew, and runs the hook. A `NOAUTH` for a withdrawn login also leaves that attempt in no doubt.

**Tests.** `own-login` failed for both kinds of go-redis client. A write that is under way at the change can still get a true `UNKNOWN`.

# A copy of go-redis's options lost its TLS

**Found by** the models that built it; the journal had it as left. A tester, also a model, showed it with a tap.

**How it shows.** `TLSConfig` is set on a copy of what `ExactlyOnce` returned. The password goes out in plain text.

**Cause.** go-redis leaves TLS to the `Dialer`, which cannot see the copy.

**Fix.** `ExactlyOnce` and `ExactlyOnceWith` are gone. `New` gives the client a hook that hands each dial the client's final options, and the `Dialer` refuses a dial without it. A program's own `Dialer` that gives a bare TCP connection is refused if `TLSConfig` is set.

**Cost.** A library that takes only options, and shows no client, can no longer use the package.

**Not chosen.** A `PING` before a plain login stops a listener, but not an impostor.

**Tests.** `TestCopiedOptionsKeepTheirTLSOrDoNotConnect` and `TestADialerCannotDropTLS` failed before. The script no longer compiles, which is the fix. With the copy made inside the constructor that `New` calls, the tap sees no password in any mode.

# A reader's client became the writer at a failover

**Found by** a tester, which was a model (row 26 of the known bugs).

**Cause.** A node-redis duplicate with a `url` kept the original's credentials provider in the package, which asked it at each new link. By reading, a program's own `AUTH` was undone in the same way in every language.

**Fix.** When the library logs in, the package asks the provider once. Only if the two agree does it ask again at later links; any other login is replayed as it is. Comparing only user names would not do, since the default
user's password decides its rights.

**Cost.** One more call of the provider for each connection. One that gives a new token at each call is not followed, and the library connects anew when its token is refused.

**Test.** The case `duplicate`. In the script, the reader's write in doubt now ends as `UNKNOWN`, since a reader may not resolve it either.

# Old secrets of tickets come back with the credentials

**Found by** a tester, which was a model. Release 8 has it.

**How it showed.** A cluster ran with credentials, then without, when anyone could fetch its map, and then with them again. A ticket from the first time still ran commands.

**Cause.** The map says only how its secrets were drawn. They were replaced without credentials only if a client happened to ask for a ticket then.

**Fix.** A steward without credentials drops secrets that were drawn with them, within a moment of its start. If the cluster has no majority in all that time they stay, but are [of no use without the admin's password](data-directory-opens-datagrams.md).

**Cost:** none.

**Test.** `TestTicketKeysDoNotComeBackWithCredentials` failed before. The script passes.

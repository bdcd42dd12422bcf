# A valid password was logged as a user's name

**Found by** a tester, which was a model, from a field report.

**How it showed.** redis-cli takes `rediss://PASSWORD@host` for a password, and redis-py takes it for a name. The node refused redis-py's login, and logged `user=` with the writer's password.

**Cause.** The log of refused logins quoted any name. The HTTP port shared it.

**Fix.** `acl.LoginLog.Refused` takes the users, and tells a name only if one of them has it. So neither port can pass it another word.

**The same mistake elsewhere.** The logs and errors of the ports, the credentials, the command line and the clients were searched for words that may be a password. Three more quoted one:

- An error in `users.acl` quoted an unknown command. A password that starts with `+` or `-`, and lacks its `>`, is one. The log and the status show that error. It now gives only the rule's number.
- `--addr` and the Go client's `Addrs` quoted an address such as `redis://ops:PASSWORD@host:7400`. They looked `PASSWORD@host` up as a host's name. Both now refuse an `@` without quoting.
- `HELLO` quoted an option that it did not know, as in `HELLO 3 PASSWORD`.

**Left.** Two errors quote a word to the one who typed it, and to nobody else: that for an unknown command, and the flag parser's for `--password -x`, which suggests `--password=-x`.

**Tests.** `TestRefusedLoginsAndAdminsActsAreLogged`, the two `TestALoginInAnAddressIsRefusedAndNotQuoted`, and a case each among the errors of `acl.Parse` and of `HELLO`.

**Cost.** The log no longer shows a misspelt name. It still has the client's address.

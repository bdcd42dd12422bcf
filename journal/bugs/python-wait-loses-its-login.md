# Python's wait lost a login that the program had made

**Found by** a tester, which was a model, in the fix that gave `Registers.wait` a connection of its own. A client with a single connection, which had called `auth`, waited under its old login.
The tester's script cannot show it, since redis-py itself makes no such client without a password. With one that is then retired, `wait` was refused.

**Cause.** That connection was made from the client's options alone.

**Fix.** It takes the single connection's login, unless that came from a provider. So does a lease's waiter. **Test.** `test_a_wait_has_the_login_that_the_program_made`.

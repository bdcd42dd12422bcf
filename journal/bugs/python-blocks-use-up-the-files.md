# Python's lease blocks used up the process's files

**Found by** a tester, which was a model.

**How it showed.** 1,100 blocks ran in a process that may open 1,024 files. With no fault, leases were lost and the program could open no file.

**Cause.** Each block kept [a connection for its renewals](../renewals-have-their-own-path.md).

**Fix.** Blocks keep half of the process's limit at most. Any more renew through the client's pool, as all did in release 8.
The first try had those connect for each renewal. That was far worse than the bug: the handshakes filled the event loop, and all 1,100 leases were lost.
One link for a client, as in JavaScript, would be better, and was too large a change for the time that was left.

**Cost.** A full pool can cost those blocks their leases. The blocks of a client with a single connection have no bound, since it cannot be shared.

**Test.** `test_blocks_leave_the_program_half_of_its_files`.

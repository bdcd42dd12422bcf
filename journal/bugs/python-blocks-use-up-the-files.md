# Python's lease blocks used up the process's files

**Found by** a tester, which was a model.

**How it showed.** 1,100 blocks ran in a process that may open 1,024 files. With no fault, leases were lost and the program could open no file.

**Cause.** Each block kept [a connection for its renewals](../renewals-have-their-own-path.md).

**Fix.** Blocks keep half of the process's limit at most. Any more connect for each renewal. One link for a client, as in JavaScript, would be better, and was too large a change for the time that was left.

**Cost.** Those blocks pay a handshake for each renewal. Each renewal that is under way still takes a file, so very many at once, as in an outage, can reach the limit.

**Test.** `test_blocks_leave_the_program_half_of_its_files`.

# A byte of TCP urgent data stalled its connection

Part of row 56. Found by a tester (a model), with `urgent-byte-stalls-a-connection`.

**How it showed.** A command behind an urgent byte was not answered until more input came.

**Cause.** To save a system call, a short read is taken for an empty socket. Linux also stops a read at the urgent mark, and an edge-triggered poll does not report the rest again.

**Fix.** The poller asks for `EPOLLPRI`. A socket that has had it is read until it is empty, as one whose peer has hung up is. Other sockets pay nothing.

**Test.** `TestACommandBehindAnUrgentByteIsAnswered` failed before. The script then passed.

# A log that was not read hung every node

Row 43. Found by a tester (a model), with `stalled-log-hangs-the-node`.

**How it showed.** The nodes logged into pipes whose collector had stopped. A client with a stale password filled them, after which no command was answered and SIGTERM ended nothing.

**Cause.** Each line was written to standard error by whoever logged it, under one lock. A refused login is logged on a worker.

**Fix.** All lines go through one queue of 256 KiB (`internal/logqueue`), which drops whole lines when it is full and later logs how many. A node that stops waits 2 s for it.
The last error is printed by the command-line library, around the queue, so a failed node also exits by a timer.

**Tests.** `TestALogThatIsNotReadHoldsNothingUp` starts a node on a full pipe, and failed before. Four tests had read a log straight after the event, which would now be a race; they wait for the line. The script then passed.

**Cost.** Lines are lost while the log is not read, and the last few at a SIGKILL or a panic. A panic's own text still waits for the pipe; the node then looks frozen to its peers.

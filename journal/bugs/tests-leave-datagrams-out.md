# The clients' suite and the fault runs' time limit leave datagrams out

**Found by** a reviewer, which was a model.

**How it showed.** Datagrams are the default, and two of the suite's cases used them. Fault runs never timed a call by datagram, even with no fault on those.

**Cause.** Most cases act on each command of a connection, which a datagram goes round. And a caller of the fault runs gave its datagram up at the limit itself, so none could be late.

**Fix.** With `-datagrams` the suite runs the 17 cases that need no such script, for the Go client, go-redis and the agent, once a datagram has been answered. They found nothing.
A fault run excuses a datagram only while a fault on those is in force, and one call in 16 waits for 1.5 s.

My first version of that excuse called itself for ever, and I landed it before a fault run had tried it.

**What is left.** The scripted cases still run by TCP alone. A gateway that opens datagrams and passes them through the proxies would change that. But a hedge after 10 ms would then use up a script's next step whenever the machine is busy.

**Test.** `TestADatagramIsExcusedOnlyWhileSuchAreSpoiled`.

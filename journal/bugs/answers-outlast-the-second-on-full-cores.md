# Answers outlast the second on full cores

Row K54 of the list that testers, models, made. **Open.** It is an answer later than the promised second, though the manual asks for CPU to spare.

**Tried:** a request's deadline comes earlier by `Clock.Starved`, up to 300 ms. The longest wait was 1.31 s, against 1.34, in one run each. It was not kept, since it also gives requests less time to succeed.

So the time is probably lost before a request is read or after it is done. That was not traced. The script counts from the sending, and the promise from the reading.
No rule can bound the wait of a process that the kernel does not run.

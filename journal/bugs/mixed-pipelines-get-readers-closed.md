# Long pipelines of writes and large reads get their readers closed

**Found by** a tester, which was a model. It is mended in part.

**How it showed.** Eight stock ioredis clients each pipelined 6,000 rounds of `INCR`, `SET` and a `GET` of 20 kB to a node of 256 MiB, and read all the while. The node closed them for the memory that they held, and they sent their writes again.
In one run of 10 s each, f835d525 closed 42 connections, and a build that [sets input aside](long-pipeline-hangs-its-writer.md) 125. A whole run of that closed 346.

**Cause.** A node starts as many reads as its guess of their replies allows. Writes are answered later than the reads between them, and all together, so their short replies brought the guess down to a few bytes.

**Fix.** Only the reply to a command that came after the last large one lowers the guess.

**Test.** `TestLateRepliesToWritesDoNotHideTheLargeReadsBetweenThem` failed before. Four whole runs of the script closed 0, 1, 0 and 1 connections.

**What failed.** To count the input that is set aside apart from the quota did not help, nor did a limit on the replies that wait behind a slower one.
To hold a connection to 256 KiB of expected and unsent replies once half the quota is used was no cure either: on busy cores, 4 of 12 runs closed connections, against 5 of 6 without it.

**Left.** The guess is still a guess, and the node closes a connection whose replies do not fit. Why the last few do not was not traced. With several clients, input that is set aside may still add to it.

**Cost.** Such a pipeline has fewer commands in flight.

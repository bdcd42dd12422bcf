# With a wrong clock, a write fails beside a dead node

**Found by** a tester, which was a model. Release 8 has it.

**How it showed.** A Go client's clock was an hour ahead, and one node had been dead for seconds. 4 of 30 first writes failed at once with `IDAHEAD`.

**Cause.** After a datagram, `followClock` asked the node that the marks of TCP named, which was the dead owner. It asked once, and the failure ended the write.

**Fix.** It asks the node that has just answered. If that fails too, or meets an outage, the write is tried again elsewhere, and so is the question.

**Cost:** a connection of its own for that one question.

**Test.** `TestAWrongClockIsSetByTheNodeThatHasAnswered` and two new rows of `TestOutcomeOfAWrite` failed before. The script passes.

# A call whose context had ended blamed the clocks

**Found by** a tester, which was a model, with the go-redis package under short deadlines: 162 of 167,000 writes.

**How it showed.** A transaction that starts with a read got `IDAHEAD` on a machine with a right clock. It had not run, so only the words were wrong.

**Cause.** Such a call first asks for its right with an id that is far ahead. If the context ended just as that was answered, the expected answer became the call's error. The Go client had the same.

**Fix.** The error is the context's.

**Test.** `TestTheAnswerToAProbeIsNoCallersError`.

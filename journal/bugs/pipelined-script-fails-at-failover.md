# A redis-py pipeline with a registered script got `NOSCRIPT` when its node stopped

**Found by** a tester, which was a model. Another process had loaded the script, and this one's node got `SIGTERM`. The error was true, but a rolling restart should show none.

**Cause.** redis-py asks `SCRIPT EXISTS`, and loads only what is missing. The package never saw the source, so it could not give it to the next node, and a pipeline does not retry `NOSCRIPT`.

**Fix.** Through a package, `SCRIPT EXISTS` gives 1 only if the package holds the source too. A 1 from one node never spoke for the next command's.

**Test.** `foreign-script` failed before in every package. The tester's script passed five times.

**Cost.** Each client loads a script once, though its node has it.

# After a failed WATCH, EXEC said that the key had changed

Row 23. Found by a tester (a model), with `failed-watch-gives-nil`.

**How it showed.** Without a majority `WATCH` got `CLUSTERDOWN`, and `EXEC` nil. So did `ONCE id EXEC` for an id that had run, where nil means that it did not.

**Cause.** A guard had a third state, for a stamp that could not be read, which counted as a change so that a client's loop would try again.

**Fix.** That state is gone. A guard is set or it is not, and `EXEC` answers `EXECABORT` if it is not, as the manual said.

**Test.** `TestAnyRefusedWatchFailsTheExec` expected nil in two lines, now expects the error there and for `ONCE id EXEC`, and failed before. The script then passed.

**Cost.** A stock client that ignores the reply to `WATCH` sees an error in an outage, where it used to spin.

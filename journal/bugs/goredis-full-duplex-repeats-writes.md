# go-redis in full duplex repeated writes during a change of password

**Found by** a tester, which was a model (row 27 of the known bugs).

**Cause.** A connection that should end failed its next `Write`, as soon as its replies had been copied out. go-redis's writer then closed it, while its reader had parsed only 256 of them, and the rest were sent again.

**Fix.** `Write` takes the bytes, and `Read` gives the end of the stream without running them. A reader only asks when it has parsed all that it holds. A login that succeeds also clears the wish to end.

**Test.** `spentConnection`, which plays that order on the connection itself. The script had none doubled in 486,900.

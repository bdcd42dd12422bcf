# With replies of 2 s, every write failed at the default timeout

**Found by** a tester, which was a model (row 37 of the known bugs).

**Cause.** A package dropped its connection after 0.5, 0.5, 1 and 1 s of silence, and each new one took three round trips. The suite's case passed only by a long timeout.

**Fix.** Silence is no longer enough to leave a node: another must answer. The package opens a spare link, which sends the greeting and `CLUSTER ID` in one trip. If that is silent too, it listens to the first again, whose reply has
waited in the socket. The spare names no key, so no call changes its state, and a blocking client needs no second thread. Sending the write on both links, as the Go client does, would have needed both.
A dial gets 1.5 times as long as the last one took, and a first connection's second round gets all the time that is left.

**Cost.** On a slow network each command opens up to two spare connections, and its reply may wait for one of them. Two frozen nodes in turn take 1.5 s to pass, where they took 1 s. A failover at 2 s a trip takes 4 s of the 5.

**Test.** `slow-network` now delays every reply, at the default timeout, and failed for all ten clients. The old case, in which only the key's replies are slow, stays as `slow-key`. There the spare does answer, so it still needs its long timeout; a real node answers within a second.

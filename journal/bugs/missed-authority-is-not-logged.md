# A node that had missed a change of authority was "down", and no log said why

**Found by** a tester, which was a model, once and with no script.

**Cause.** A failed dial was a warning only if the peer had answered with a verdict. A certificate that was not accepted counted as a passing failure, like a refused connection.

**Fix.** It is a warning too, once for each run of failures. The node that does the dialling logs it, and of two nodes with different authorities at least one refuses the other's certificate.

**Test.** `TestAPeersCertificateFromAnotherAuthorityIsLoggedOnce` found an empty log before. A tester saw it on real nodes, only in the log of the one that refuses. Status still calls such a node down, as it cannot ask it.

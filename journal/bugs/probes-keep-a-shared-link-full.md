# After a short pause, Go clients keep a shared link full for good

**Found by** a tester, which was a model. Release 8 has it.

**How it showed.** 500 clients filled a link to 30%, and the nodes paused for a second. 40 s later two calls in three failed, and the clients sent 25 times the link's capacity to idle nodes.

**Cause.** One late call shut all of a client's nodes. Each then got a check of TCP and 10 to 41 probes of 1,200 bytes. On a full link the check passes, since TCP resends, and the probes are lost. So the verdict was "blocked", and handshakes followed.

**Fix.** [One budget](../recovery-budget.md) pays for all that follows a silence, and only a prompt check leads to a quick verdict. Probes are small unless large packets are in doubt, and one timely reply opens all nodes that were shut with no fault of their own. That page has the options and the **cost**.

**Test.** `TestRecoveryCostsNoMoreThanTheLoad` failed before, with 206,480 bytes for 12 calls. `TestASlowTCPCheckProvesNothingByItself` and `TestSilentConnectionsAreReplacedWithinTheBudget` guard the new rules. The script passes, also with a pause of 8 s, and by TCP with one of 5 s.

**Tests that changed.** Four places told a call from a probe by "shorter than 1,200 bytes": one of the courier's tests, the suite's two cases, and the fault runs' count. They now rule out the small probe too. `TestAmongManyNodesOnlyRepliesPayForManyProbes` allowed 56 large probes in 10 s, and now allows 29 small ones. Its reply must be prompt to earn more.

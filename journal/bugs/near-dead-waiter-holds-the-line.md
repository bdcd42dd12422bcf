# A near waiter that died held its line for 1.7 s

**Found by** a tester, which was a model. No release had it.

**How it showed.** A waiter heard of a renewal after 0.8 s, asked again and died. The lease then lay free for 1.7 s.

**Cause.** The owner took its wait for [its round trip](far-waiter-is-passed.md).

**Fix.** The owner times a waiter only if the lease was free, or has kept its version.

**Test.** `TestAWaitForAChangeIsNoRoundTrip` failed before. In the tester's script the lease now lies free for 0.15 s.

**Cost.** A far waiter stays untimed while the lease changes between its requests, and is then passed as in release 6.

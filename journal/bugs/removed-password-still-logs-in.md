# A removed password still logged in at the agent

**Found by** a tester, which was a model.

**How it showed.** 20 s after a user was removed, `AUTH` still got `OK`. No key could be reached.

**Cause.** The session answered from a login that a node had once taken. Its connections had closed as idle, so no node could withdraw it, and each `AUTH` kept it alive.

**Fix.** A node's answer stands for one second.

**Cost.** One round trip a second for each login with new connections. While no node can be reached, `AUTH` fails after the timeout, as it always did for a first login.

**Test.** `TestARemovedPasswordNoLongerLogsInAtTheAgent`.

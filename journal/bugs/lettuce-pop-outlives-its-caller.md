# The jar's Lettuce gave a blocking pop up, and the agent then popped for nobody

**Found by** a tester, which was a model. `blpop(30, key)` threw after 7 s, and an element that came at 9 s was gone. No fault was needed.

**Cause.** The jar gave every command the agent's timeout and 2 s. At a timeout Lettuce keeps its connection, so the agent still had a caller.

**Fix.** Blocking pops and `REG.WAIT` get no timeout of Lettuce's, as blocking pops get none in Jedis. Spring's own, which closes the connection, is a minute longer than the rest.

**Test.** `popsOutlastTheTimeout` in `test/clients/java/src/Connections.java`.

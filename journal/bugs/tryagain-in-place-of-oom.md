# A pipelined write got `TRYAGAIN` in place of `OOM`

Found by a tester, a model. It came with a fix after f835d525, and was never released.

**How it showed.** A client pipelined `SET` and `EXPIRE` of new keys at the memory limit. Of 581 refused `SET`s, 22 were told that the cluster was overloaded.

**Cause.** A forwarder drops the `OOM` of a write to which it has lent an id, and sends it again without. But the `EXPIRE` had been answered by then, so the write could not go again, and failed as overtaken.

**Fix.** The forwarder keeps the refusal, and an overtaken write that adds data ends with it. My first version did that for every write, and so would have told a delete that it had no room. That still gets `TRYAGAIN`.

**Cost.** The forwarder goes by the kind of command. An overtaken script or transaction still gets `TRYAGAIN`, since it may only delete.

**Test.** `TestGrowthThatIsOvertakenAfterItsRefusalEndsWithThat` fails without the fix.

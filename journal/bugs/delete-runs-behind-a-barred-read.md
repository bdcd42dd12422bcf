# The agent ran a delete behind a read that a bar had stopped

**Found by** a tester, which was a model. Release 8 was right.

**How it showed.** A `GET` failed in a short outage. Its caller read the error, and sent a transaction that read the key, and 20 ms later a `DEL`. The old bar stopped the transaction and then ended. The `DEL` ran, and nobody had had the value.

**Cause.** A stopped command's keys joined the bar that stopped it, and [that ends](../ending-a-bar.md) once the *first* error has been read.

**Fix.** A stopped command that tells gets a bar of its own, which lasts until its own refusal has been read. That bar stops only writes that tell nothing.

**Weighed, and not built.** The tester proposed a full bar. On a shared connection, calls of one script with different arguments are unlike, so each would stop the next, and one outage would bar a busy key for good.

**Cost.** While stopped commands keep coming, plain writes of their keys are refused for up to 100 ms longer.

**What is left.** A write that tells, such as a script that deletes, can still run behind a stopped command once the first bar has ended ([test](../../test/known/bugs/script-deletes-behind-a-barred-read.sh)).

**Test.** `TestACommandThatABarStopsGetsABarOfItsOwn`.

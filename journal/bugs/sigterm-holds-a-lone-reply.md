# A stopping node kept back a lone write's reply, and a stock client doubled it

Made by [the fix for cut pipelines](sigterm-cuts-a-long-pipeline.md), and found by its tester (a model), with `sigterm-holds-a-lone-reply`.

**How it showed.** Stock go-redis, with a timeout of 150 ms, sent single `INCR`s. After one SIGTERM the counter was too high by one for each connection.

**Cause.** Every connection that had written without an id had its last reply kept back for 200 ms.

**Fix.** A reply is kept back only if such a write has been on its way together with another command. Any other writer is still closed only after silence, or after 20 s, but is answered at once.
I had first thought to close it at once, as release 4 did. That cuts a pipeline whose packets each hold one command and come more slowly than commits.

**Test.** `TestShutdownKeepsNoReplyFromAClientThatHasNeverPipelined` failed before. The script then passed.

**Cost.** A stock client that writes without a pause holds its node's stop up for the whole 20 s. One that pipelines, and gives up within 200 ms, still [repeats its writes](stock-client-resends-a-pipeline.md), as it did on release 4.

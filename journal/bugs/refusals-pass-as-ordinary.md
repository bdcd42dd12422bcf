# Three refusals passed as ordinary errors, and two doomed no `WATCH`

**Found by** a tester, which was a model, within an hour of [the marks](scripts-own-error-counts-as-a-refusal.md). In the first three, a `DEL` behind the refusal destroyed what had not been read.

| How it showed | Cause | Fix |
|---|---|---|
| A script began with `#!lua`, which Valkey runs. | The engine took that for the script's own error of syntax. | It is a refusal, in the same words. |
| In a rolling upgrade, a package chained by `>>` at an owner of release 8. | A client takes a script's marked error for proof of a new owner, but the front marked a command's error by its words alone. By reading, it marked a script's bad arguments too. | The front marks the error of a script or a transaction only if the owner has. |
| The loaded scripts' register had no majority, and a node said `NOSCRIPT`. | A lookup gave nothing both for "none" and for "cannot tell". | After a failed lookup, a stock client's `NOSCRIPT` bars its keys, and aborts its transaction. The words stay, so that a library still sends the source. |
| `EXEC` committed though a `REG.WAIT` or `DBSIZE` after its `WATCH` got `CLUSTERDOWN`. Release 8 did too. | Neither takes the path on which a call notes its `WATCH`. | A wait notes it, and any job that fails dooms the transaction. |

**Cost.** In the agent and the packages, a script with a bad count of keys bars them. One failed lookup makes a refusal of each `NOSCRIPT` among the commands that had arrived with it.

**Open.** If a key moves to an owner of release 8 after a new one has marked an error in the same batch, that owner lets some refusals pass a `>>`. That was only read. Using `>` alone would close it, at a round trip for each failing script.

**Tests.** `TestOnlyAScriptsOwnErrorIsNoRefusal`, `TestOnlyItsOwnerMakesAScriptsErrorOrdinary`, `TestAScriptThatCouldNotBeLookedUpIsRefused` and `TestARefusedWaitOrCountAfterAWatchFailsTheExec`.

# A pipeline deleted a list that was too large to read

**Found by** a tester, which was a model.

**How it showed.** `LRANGE k 0 -1` and `DEL k` went in one pipeline of a package. The list had 1.5 MB, so the read got an `ERR`, and the delete ran. So too behind `LPOP`, and behind an `EVALSHA_RO` that got `NOSCRIPT`.

**Cause.** Any error of a plain read counted as its answer, and so did a write's `ERR`. But Redis has no such limits, so a program that is right there lost its items.

**Fix.** The errors of the limits on size and work, and a read's `NOSCRIPT`, `NOPERM` or `DAMAGED`, count as refusals: in the packages, in a `Batch`, and for `>>` in the register.

| Option | Why not |
|---|---|
| Every error stops the later writes | `WRONGTYPE` or a script's own error stops nothing in Redis, and programs rely on that. |
| A code of their own for the limits | Nodes of release 7 lack it, and programs may match the texts. So this is the one place where a client goes by a sentence. |

**Tests.** The case `too-large-to-tell`, and `TestAnIDWithTheSecondLinkRunsAfterAFailureButNotAfterARefusal`.

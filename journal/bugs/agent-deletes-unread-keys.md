# A pipeline still deleted what it had failed to read

**Found by** a tester, which was a model, through the agent. It had three causes, and no fault was needed.

| Cause | Whom it hit | Fix |
|---|---|---|
| A session looked for failed reads only if a command had gone unanswered. A read that is too large is answered, so the next batch was not barred | The agent, go-redis | It always looks |
| Some limits' errors did not match the pattern for them, as for an `MGET` of 20 MB or of 1,100 keys | All | The pattern takes any "at most" or "longer than" with a number, which also covers nodes of release 7 |
| A failure barred only declared keys | All | A script stands for all keys of its hash tags, unless a node has said that it keeps to its own |

A script's own error with such words now counts as a limit too. That refuses a write which could have run, and loses nothing.
`Batch` had its own copy of this rule, and now shares the pipeline's.

**Test.** `too-large-to-tell`, which now also has its delete in a later batch, and `roamer-too-large`.

## What is left

The agent cannot see what a caller has awaited, so a pipeline ends for it after 5 ms of silence. Once, on a busy machine, ioredis sent a `DEL` that long after a `GETEX` that was refused, and the key was deleted unread.
A longer time would only make that rarer, and would refuse more writes of callers that have seen the error. Awaiting the read avoids it, as do a transaction and a package.

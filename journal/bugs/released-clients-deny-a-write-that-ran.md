# With ERR before every refusal, released clients denied writes that ran

Made by [the fix for bare refusals](refusal-makes-stock-clients-repeat.md), and found within half an hour by two models: its tester, with `release-3-packages-deny-a-write-that-ran`, and the one that was mending the Go client.

**How it showed.** Two nodes of three paused. All 12 `INCR`s of release 3's go-redis package failed with "did not take effect", and 4 had.

**Cause.** The Go clients of releases 3 and 4, and the packages of release 3, look behind `ERR` only for plain commands. Under an id they take `ERR CLUSTERDOWN` for the command's own saved reply, which ends the doubt of an earlier attempt.

**My mistake.** The testers' notes said that released clients unmask already. I saw the call of `Unmask` in a search, and not the `if` around it. The client's own tests use a fake node, so they passed.

**Options.**

| | Verdict |
|---|---|
| An upgrade step: clients first | One forgotten program of 40,000 gives wrong answers in silence. |
| Bare words until `upgrade finish` | The same, later. |
| Mask once a connection has sent a write without an id | The refusal can leave before that write has been read. |
| **Bare words where the client has said `CLUSTER ID`** | Every released client greets with it on every connection, and no stock client knows it. |

**Test.** `TestRegridsOwnClientsGetTheBareWordsForItsOwnCommands` fails without the fix. The script then had no failed write, and the first bug's script still passes.

**Cost.** A user who sends `CLUSTER ID` through a stock client's pool brings the first bug back on that connection. The manual says so.

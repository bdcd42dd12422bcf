# The agent committed after a refused `WATCH`, and differed from a node in other ways

**Found by** a reviewer and a tester, which were models.

**How it showed.** A client sent `MULTI`, `WATCH seat`, `SET seat mine`. The `WATCH` was refused, another client set the key, and `EXEC` overwrote that. go-redis did the same.

**Cause.** The node and the session are two Redis servers, and nothing gave them the same odd sequences.

**Fix.** Any refusal inside `MULTI`, or after `WATCH`, fails the `EXEC`. An `EXEC` with guards therefore waits for the replies of the commands before it.
A seeded test sends random pipelines to the agent and the package, replays them at a node, and compares replies and data. These differences are mended too:

| Input | Before |
|---|---|
| A nested `MULTI` | Did not abort |
| `EXEC key stamp` | Was taken as a guard |
| `BLPOP q 1e30`, or a timeout in hexadecimal | Had a parser of its own. Both now use `longdouble.ParseTimeout` |
| A `BLMOVE` that times out, in RESP2 | Gave the other null |
| An unknown subcommand | Got "ONCE needs a write command" |
| `EVALSHA` after `SCRIPT FLUSH` | Ran |
| `RESET x` | Reset the connection. Only the new test found this one |

The two still do not share a transaction's states. The node's type holds parsed operations, which would link the server into every go-redis program.

**Cost.** A pipeline with reads between `WATCH` and `MULTI` takes one more round trip. The session cannot tell a wrong argument from a refusal, so there it aborts where a node does not.

**Tests.** `TestTheAgentAndThePackageAgreeWithANode` and `TestTheAgentForgetsItsScriptsAtAFlush`.

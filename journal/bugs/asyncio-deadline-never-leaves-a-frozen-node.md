# A caller that gave up within half a second never left a frozen node

**Found by** a tester, which was a model, in three forms. One node of three was frozen or dead.

| Caller | What it got |
|---|---|
| asyncio, with each call in `asyncio.timeout(0.4)` | No success in 12 s |
| go-redis, with a `DialTimeout` of 0.4 s and more `Nodes` | No success in 20 s. |
| ioredis and redis-py, with a timeout of 0.5 s | They left the node, and then failed commands every 5 s. |

**Cause.** Callers' commands were the only way to try a node. One that was cancelled before half a second of silence taught the package nothing. And every 5 s, a command dropped a working link to try the failed home.

**Fix.** A *scout*, a spare link beside the callers, tries a node that a caller has given up on, and a failed home every 5 s. It reads the last key with `EXISTS`, since a node that is cut off answers a greeting.
A failed home is the last resort until it has answered. The scout sets out at the client's next use, so a program that is ending starts none.

The new cases showed one more mistake. A link that had dialled a learned address, and had had nothing to ask yet, took that address for out of reach and went back to the frozen home. It now goes back only after a failure.

**Not chosen.** To count every cancellation as a failure would move all connections whenever one caller left. To add silences up would not notice a cut-off node, whose greetings end them, and would leave the try at home to a caller.

**Test.** `way-home` failed before in every package, and `hasty-caller` and `hasty-caller-cut-off` in both asyncio clients.
So did `TestAShortDialTimeoutStillReachesTheOtherNodes`. The same test of ioredis's `connectTimeout` passed before, against a guess that it would not.
The Go client passed as it was, and has no home. The tester's three scripts pass.

**Cost.** One more connection and one `EXISTS` after a cancelled call, at most twice a second for an address. In blocking redis-py a scout is a thread, which may call the credential provider.

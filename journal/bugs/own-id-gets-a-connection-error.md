# A library's own error hid that the caller's id may have run

**Found by** the model that mended [one case of it](own-id-in-asyncio-cluster-pipeline-is-refused.md). A program repeats `ONCE id INCRBY` during an outage, and the library has no open connection.
It raised its own connection error, which has no id. A program that takes all but `UNKNOWN` for "did not run" then sends the write anew, and doubles it. So it was with a refused login or greeting, a full pool, a closed client, and for `REG.RESOLVE`.

**Cause.** A package sits at the socket, and sees no command until the library has connected. The Go client was right: such a write is in doubt from its start.

**Rule.** Under the caller's id, an error that is not the register's answer is `UNKNOWN` with that id.

| Library | How | Why |
|---|---|---|
| redis-py, ioredis, node-redis | The package wraps the methods that send a command or a pipeline. | That covers every error of the library's. The classes are wrapped, since a client can be made on another's pool. |
| go-redis | A dial never fails, and a failed `HELLO` or `CLIENT SETNAME` is confirmed. The first real command gets the held error. A cluster client is shown its own address. | The package has only the options, and a hook needs the client. |

The second way would be wrong in JavaScript, where `connect()` would succeed with no node. In go-redis nobody sees a connection open.

| Not chosen for go-redis | Why |
|---|---|
| A connection that refuses everything, once its greeting has failed | A `Conn` or a full-duplex pipeline keeps its connection, and would never recover. |
| Confirm `AUTH` too, for programs that log in from `OnConnect` | A program that checks a password that way would be told `OK`. |
| Take a client in `ExactlyOnce` | Programs that pass options would gain nothing. |

**What options cannot reach.** go-redis's errors of the pool, the context, `OnConnect` and the credentials provider pass no socket. So `New` makes the client and adds a hook, which wraps them; `errors.Is` still finds the cause.
A client that is made from `ExactlyOnce` alone lacks that. `TestTheLibrarysOwnErrorsLeaveTheCallersIDInDoubt` has each error.

**Cost.** A wrong address gives go-redis its error after `ReadTimeout`, as `ERR CLUSTERDOWN` with the dial's words.

**Tests.** `given-id-unconnected` failed before in every package.

## Two more faults of go-redis

**Bare `EOF`s.** A greeting that an outage refused ended the connection, and go-redis went on to use it. So did the pool with any connection that had ended. Those commands never ran, as had been supposed.
A failed greeting now ends nothing, and the pool's check finds an ended connection (`TestASpentConnectionGivesNoBareEOF`).

**A `TLSConfig` that was set after `ExactlyOnce`** was ignored, and the password went out in the clear. Each dial now looks at the returned options (`TestTLSMayBeSetOnTheWrappedOptions`). A copy of those is out of reach.

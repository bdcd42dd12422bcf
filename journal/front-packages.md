# The front's packages

`front` had 4,800 lines, and its `session` 149 methods. The path of a request lay among `HELLO`, `CLUSTER SHARDS` and `SCAN`, any of which could touch any field. Admission is to be rewritten, so those left first.

| Option | Why not, or why |
|---|---|
| Move only the pure parts, such as the rendering of replies | Each command would keep a method on `session`, and its state in `Server`. |
| **Move whole commands, behind one interface** | `builtin.Client` has the user, the protocol and four ways to reply. The compiler now shows that these commands cannot reach the line of calls. |

A session passes itself as a struct of one pointer, which needs no allocation. Commands on registers never go through the interface.

What changes how a connection runs stayed: `MULTI`, `WATCH`, `SUBSCRIBE`, `RESET`, `CLIENT KILL`, and the end of a connection that has lost a right. `front` is left with 3,700 lines, the commands on many keys included.

# With a released package, `MGET` overtook a write

**Found by** a tester, which was a model, that ran the packages of ed15fc2 against new nodes. A relay refused one write with `TRYAGAIN`. The pipeline `SET b new`, `MGET a b` then gave `OK` and two nils, in all five plain clients.

**Cause.** Those packages take a command's first key for its only one, which was true while nodes refused the rest. They repeated the write, and kept the read's reply, since that seemed to be of another key.
Nodes already refused their deletes of several keys, but reads had been thought harmless.

**Fix.** A connection that has sent `CLUSTER ID` gets several keys only after `CLIENT CAPA keywise`, which the new clients add to their greeting. Older ones get an error, as they always have.
Nodes of format 5 refuse the command, so the clients ignore its reply. It costs no round trip. Stock clients need neither command.

| Not chosen | Why |
|---|---|
| A line in the changelog | Libraries send `MGET` unasked, and would have gone from errors to stale reads. |
| An argument to `CLUSTER ID` | Nodes of format 5 would refuse the whole greeting, and clients could not be upgraded first. |
| Refuse such a read if a write of its keys has failed on that connection | A read whose reply is lost is also sent again, behind a later write, and to another node. |
| Take `COMMAND` as the sign of a new package | One connection of a client sends it, and so do stock libraries. |

**Cost.** The released Go client would have been safe, since it promises no order between calls. A node cannot tell it from a package, so it too must be upgraded for several keys.

**Test.** `TestOwnClientsMustSayThatTheyKnowSeveralKeys`. The clients' cases with several keys fail if a greeting lacks the word.

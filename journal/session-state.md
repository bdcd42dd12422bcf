# A session's state in three types

**Problem.** `front.session` had 56 fields. Six flags said how it ends, six fields why it waits, and two held its transaction. Nothing said which combinations could occur, and nothing was asserted.

**Chosen.**

| Was | Is | What that states |
|---|---|---|
| `transaction`, `guard` | `transaction.State`, in a package without sockets or requests | Every refusal reaches the `EXEC` by one of three methods. |
| `drained`, `leaving`, `lingering`, `abandoned`, `closed` | One `stage`, which only rises | Each implies those before it. |
| `waits`, `stamping`, `deferred`, `wait`, `job`, `many` | One `blocker` | At most one command holds later ones back. That is asserted. |

**Wrong guesses.**

- `inputEnded` looked like a stage. But a client may shut its side while its commands still run, or after the node has begun to linger. It stays a flag.
- The six reasons looked exclusive. But a command of many keys can itself wait for admission, so `manyKeys` has a flag for that.
- `abandoned` did not imply `leaving`: a session whose write had failed could still start the commands of that visit's input. Now it starts none. No client can tell that from input that was lost with the connection.

**Not chosen.** An enum of reasons beside the four pointers would have been a seventh field to keep in step.
A subscription that is being opened also holds commands back, but `subscription.Set` keeps that, since the same state serves its messages.

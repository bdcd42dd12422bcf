# Users, and rights by key

Three passwords covered the whole cluster, so any writer could delete another team's lease. The password that the manual gave Prometheus could export
every register. The peer port took any certificate of the authority, which is harmless with a private one and fatal with a company's.

## One mechanism

The roles are now users with fixed rules (`acl.ReaderRole` is `%R~* +@all -script|flush`), so there is one check and the old comparison of roles is gone. It runs on the
client's node, straight after parsing: one array lookup for the command, and one mask for a user with `~*` or a prefix comparison for each pattern. It allocates
nothing. Nothing new goes between nodes, so it works in a cluster of mixed releases, on the nodes that have it.

The rush at 150,000 a second, without credentials, took 56.9, 58.5 and 58.3 µs an operation before, and 58.6, 58.4 and 58.3 after, in turn. A user with patterns was not timed.

| Where users live | Why or why not |
|---|---|
| In a register, changed with `ACL SETUSER` | One edit would reach every node. But nobody could log in to mend a cluster whose slot is down, and the cluster's data would hold its own keys. |
| **In `users.acl`, beside the passwords** | It is copied, reloaded and refused with the other credentials. The price is that nodes can disagree until the file has reached them all. |

## Where Valkey is not followed

We ran Valkey 9.1 with users that have `%R~a*` and `%W~a*` over each kind of command, and took its categories from `COMMAND INFO`. Its error texts are kept, and so is its
rule that one pattern must give all that a command needs. These would have broken the promise that a user learns nothing of other keys:

| In Valkey | Here |
|---|---|
| `SCAN` lists every key, and `DBSIZE` counts them | `SCAN` leaves others' keys out, and does not count them toward `COUNT`, or the cursor would stop at their slots. `DBSIZE` needs every key. |
| `+@all` allows `FLUSHALL` and the admin's commands, whatever the patterns | They need `~*` too. So `~promo:* +@all`, which is what people write, is safe. |
| A user who may only write can use `SET IFEQ` and `DELIFEQ` to guess a value, and has `EXISTS`, `STRLEN` and `WATCH` | They need the right to read. What a write needs follows from its parsed operation, not from a list of spellings. |
| Channels have rights of their own, and none by default | A channel is a key, so it needs the right to read that. `&` patterns only narrow it. |
| Comments and tabs are errors | They are read. A line that starts with a hash of a password is still an error: it is the rest of a broken line, and may hold a `-`. |

## Scripts

A script touches only its one key, so key rights are checked before it starts. Command rights are harder: `+@all -del` must stop `redis.call('DEL')`, which runs at the owner.

| Option | Why or why not |
|---|---|
| Send the denied commands with the operation | Exact. But an owner of the last release would ignore them, and they would enter the fingerprint of an id, so a retry after a change of rights would get `IDREUSED`. |
| Refuse `EVAL` when it is sent | The service finds out in production. |
| **Refuse the user when the file is read** | The operator finds out at once, and the error names the two ways out. |

That is why no command that a script can call is in `@dangerous`: `+@all -@dangerous` has to load. `REG.RAISEFLOOR` shuts out the ids of a whole slot, so it needs every key, and scripts lost it.

## Ending connections

[Earlier](credentials.md) open connections stayed, since a stock client that is cut off sends its whole pipeline again. Answering everything with `NOAUTH` avoids that,
but fails the calls of a Go client whose `PasswordFunc` already has the new password. So it depends on the connection. One that has pipelined writes without ids gets `NOAUTH`
for half a second, which ends its pipeline with a reply to each command. Any other is answered for what has started, and closed. Sixteen callers added through a change of password with no error and no double.

A connection that only gains rights stays. Each session checks itself in its own next turn, by comparing one pointer. A sweep from the reloader's goroutine would have raced with logins.

## The test

`TestNoCommandReachesBeyondAUsersRights` does not list what should be refused. It sends every command, in seven wrappings, to two keys that differ only in what the user must not
learn, and demands the same replies. A command without an example fails it, and one without a line in `acl/commands.go` stops the program at its start. With six checks
taken out by hand, it named 18 leaks.

What remains is what sharing a slot gives away: the version at which a new key starts, and a cursor inside a slot that has more than a page of keys.

## Files as people save them

23 variants of a users file and 10 of each password file (line ends, byte-order marks, UTF-16, stray blanks) gave the same result or an error. Reading the
code found more than they did: a heading or a `//` comment became a valid password, and so did a zero-width space or UTF-16 without a mark. These are now errors with a line.

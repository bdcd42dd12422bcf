# A node's data directory opens all datagrams

**Found by** a reviewer, which was a model. Release 8 has it, and its manual said so.

**How it showed.** The secrets in a node's stored map opened a packet that a client had sealed. A ticket holds its keys and its login, so the reader could also act as the sender. TLS gives a stolen disk no such power.

**Cause.** The keys of tickets came from the map alone, and every node stores the map.

**Fix.** With credentials, each secret is joined by HMAC with the hash of an admin's password. Every node has that in its credentials, and no data directory does.

| Other option | Why not |
|---|---|
| Join it with `node.key` | Nodes may have different keys, and would refuse each other's tickets for good |
| Encrypt the secrets on each disk | The map is a register too, and release 8 must read it after a way back |
| Keep a further secret in memory, and pass it between nodes | A new call between nodes, and a login of every client after a power cut |
| Join each ticket with its user's password | A node could not seal its reply to a removed password, which would leave writes in doubt |

A node opens tickets under each of its admin's passwords, and as retired ones under those that it last lost. So a change of that password by the manual's steps costs no rush of logins.

Tickets under the bare secrets are taken as retired too, since nodes of release 8 issue them during an upgrade. Such a node refuses a bound ticket, and the client then asks it for one of its own.
So who has a disk can still seal a ticket, but needs a login to put into it: a hash of the user's password, which only an older ticket would show. **A ticket that was opened before the upgrade stays of use until its user's password changes.** To refuse bare tickets for good needs a new version of the map.

The same code now keeps a node to its share of the 2^32 tickets that GCM allows under one key. The count begins anew with the process.

**Cost.** Nodes with no admin's password in common refuse each other's tickets. A weak one can be guessed offline from a disk and a packet. During the upgrade a client may log in once more.

**Test.** `TestADataDirectoryOpensNoDatagram` failed before. `TestTicketsFollowTheAdminsPasswords` and `TestOneKeySealsOnlySoManyTickets` guard the rest.

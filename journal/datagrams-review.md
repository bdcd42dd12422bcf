# A review of the datagrams

The reviewer was a model that had written none of the node's or the client's code. It read [the scheme](../docs/datagrams.md) and the code, and tried each claim on nodes of its own. No human cryptographer has seen it.

## What was wrong

| Find | How it showed | Fix |
|---|---|---|
| A ticket's nonce was drawn before its keys. A machine put back to a snapshot between the two draws would seal two texts under one nonce of the cluster's key. With GCM that lets whoever has both tickets alter any | A source of randomness that repeats only its first draw (`TestASnapshotCannotPartATicketsNonceFromItsText`). The window is nanoseconds, and packets already had the right order | The nonce comes last |
| A node on all addresses of a machine without IPv6 answered a broadcast. So one replayed probe of 1,200 bytes got as many from each node of a subnet | A packet to 127.255.255.255 was answered from 127.0.0.1. A socket for both families was silent, since the kernel refuses such a source | The reply's source is the request's destination, and not the interface's address |
| Secrets that were drawn without credentials, when anyone could fetch the map, stayed in use for up to 36 hours after those were turned on. The manual told the operator to replace them | A ticket from before still opened | The map says how they were drawn, and nodes take only those that suit |
| The manual said that a leak opens 36 hours of traffic | The three secrets cover 24 hours back and 36 ahead. A ticket also holds its keys and login, so the thief can act as any sender that it overhears | The manual |
| The manual said that an *earlier* copy of a restamped request may have run | One whose stamp is too far ahead is not noted, so a later copy can. The client already stayed in doubt | The manual |
| An export tried its reads of floors and cuts as datagrams, which nodes turn away | 449 packets for 100 keys. The client learns that by key, and each slot has its own | The commands for backups keep to TCP |

## What held

- **A sealed refusal is a proof.** A fresh request is noted before anything judges it. A line's lowest entry only rises, so what it has pushed out stays out. Another node or process has another run, and says only "restamp". `LoggedOut` needs a fresh or a zero stamp, and `NeedsTCP` a fresh one.
- **Rights and passwords** are looked up for each packet, in a cache that ends with the users that it was made from. A login is valid only as the pair of a user and one of its passwords.
- **No reply is longer than its request.** Anyone can strip the padding, but the shortest request has 159 bytes, and the longest reply without a body 108.
- **The secrets** were in no log at the debug level, status, page, metric, export or reply to an admin, and their files have the mode 0600 (`TestTheSecretsOfTicketsStayInTheNodesOwnFiles`). The one call that gives a client a map gives the founding one, which has none.
- **Memory.** Three nodes of 512 MiB had 64 values of 256 KB and 64 hashes of 200 KB. One got 13,000 to 19,000 datagrams a second that read them, for 15 s. The highest resident size went from 193 to 243 MB. A reply is dropped as soon as its length is known, and owners pace large reads.
- **The system calls.** The control buffer has 80 bytes, of which 72 can be used. Every pointer that the kernel gets is held in a typed field. Replies come from the address that was asked, for IPv4, IPv6 and a socket for both.
- **Fuzzers**, a minute each, found nothing: 2.9 million requests, 2.5 million replies, and 280,000 sealed commands through a whole front (`FuzzDatagram`, which is new).

## What is left as it is

- A rate counts commands. Probes, stale packets, commands for TCP and the packets of a revoked password are each answered without it, also when they are replayed. So a node can be made to reflect traffic, byte for byte.
- A node that is put back to a snapshot with its memory gets its old filter back. Where it notices that, it starts anew with another run. Where it does not, it has also forgotten its votes.
- The map is stored in the background. A node that is killed just after the cluster's first ticket refuses that until it has the map again.
- Tickets have random nonces of 96 bits, which is sound for 2^32 of them under one key. That is 100,000 a second for 12 hours, and nothing but the cost of asking enforces it.
- A holder of a ticket can stamp requests 100 ms ahead and so push others out of the filter. By arithmetic, at a node's full rate that costs a tenth of the others a round trip. It was not tried.
- Disks keep old versions of the map in free space, so a stolen one may hold older secrets too.

## Fault runs

The proxies of `regrid chaos` stood only between nodes, and its callers did not use the Go client. Now each node advertises a *door*, which passes connections on and spoils datagrams.
Rewriting the routes in a proxy would not do, since hints name a node by a hash of its advertised address.

The old callers repeat each id until it is settled, which would hide a refused write that runs later. So the new ones mostly leave it. Those that seal their own packets also remember their last 4,096, and object to a second, different reply.

| Planted mistake | Caught by | Breaches in the first run |
|---|---|---|
| The filter takes a nonce twice | `copied-refusals` | 10 |
| It takes a stamp of any run and age | `copies-across-restart` | 6 |
| The client forgets that an unanswered datagram may have run | A storm of the ten new faults | 29 |

The unchanged system had no breach in these runs, each on three busy cores. An earlier one had four, all the harness's own: it sent a transaction as a datagram.

| Run | Faults | Commands checked | Attempts answered by datagram | Go clients' results | "Not applied" |
|---|---|---|---|---|---|
| Credentials, the new faults among kills and cuts, 162 s | 352 | 146,396 | 13,849 | 14,654 | 104 |
| Credentials, drawn from all kinds but those of disks and clocks, 429 s | 230 | 391,708 | 39,051 | 40,976 | 102 |
| Three nodes, wrong clocks, 80 s | 160 | 50,452 | 4,280 | 5,189 | 44 |

The clients' suite has one case with datagrams. Its others script each command on a connection, and keep the Go client to TCP.

## The chart

The plan was to list the port for UDP in the chart. On a real control plane, an upgrade that patches on the client's side, as Helm 3 and `kubectl apply` do, then turned the entry for TCP into one for UDP. The rollback failed too.
Such patches merge ports by their number. Datagrams go straight to the pods, which needs no entry, so the chart has none, and a test keeps it so.

# Each key once, for plain clients and for cluster clients

## The problem

Any node answered `SCAN` and `DBSIZE` for the whole cluster. A stock cluster client sends them to every primary and adds the replies up, so on three nodes ioredis listed 900 names for
300 keys, and a job that acts on each key acted three times. A plain client asks one node, and needs the whole.

## Why one port cannot do

go-redis's `ClusterClient` keeps an ordinary `Client` for each node, so its connection and a plain client's send the same bytes: the greeting, and `DBSIZE`. The plain client needs
the total from any node. The cluster client needs replies that add up to the total. With two nodes or more, no function of a connection's bytes gives both.
The one thing that a node tells a cluster client, and not a plain one, is **the address to dial**.

| Idea without a second port | Why it fails |
|---|---|
| Mark the connection that sent `CLUSTER SLOTS` | Only one connection to one node sends it, and ioredis closes that one again. |
| Mark the IP address that sent it | A guess. One host, or one NAT, has both kinds of client, and the plain one would lose keys. |
| Go by `CLIENT SETINFO` or `READONLY` | The library's name is the same in both modes, and `READONLY` goes only to replicas. |
| Count a burst of the same command at several nodes as one | A guess. Two plain clients look the same, and a cluster client may scan its nodes an hour apart. |
| Put the answer in the cursor | The first cursor is 0 for everyone, and `DBSIZE` has none. |
| Answer `MOVED` or `ASK`, and see who follows | A plain client shows the error. Calls on one node's client do not follow it either. |
| Say in `COMMAND`'s tips that one node will do | The fan-out is written into the libraries, or into the user's loop over the primaries. |
| Show one primary with every slot, and the rest as replicas | It is exact, but every command then takes a hop through one node. `CLUSTER SLOTS` is promised to name the owners. |
| Use the peer port, or a second IP address or TLS name | Clients must not reach the peer port. Most nodes have one address, and many no TLS. |

## What the second port should answer

The obvious rule is Redis's: on the second port, a node answers for the slots that it owns. That is right only while the client's list of nodes is fresh and no slot moves. Here slots move unasked,
and a client that last asked while a node was down hears of it again only [if it uses one of its keys](moved.md). Until then it would miss them, in silence.

The rule that was built needs no freshness. **`CLUSTER SLOTS` names one owner by its client port, which answers for everything, and the others by their cluster ports, which answer for nothing.**
Every list that was ever handed out has exactly one such address. If that node is down, the client gets an error, and not a short count. The node is the one that has served for longest, and comes first, since redis-py sends its
`DBSIZE` to the first node alone. If an owner has no cluster port, it is that one, and [the list starts there](bugs/taken-port-empties-dbsize.md).

One ioredis 6.2 client, 300 keys, three nodes, which were killed and restarted in turn. The middle column is worked out from the client's list and the owners at that moment.

| | Nodes that the client lists | One port | Own slots | One answers all |
|---|--:|--:|--:|--:|
| At first | 3 | 900 | 300 | 300 |
| After the third node's restart | 2 | 600 | 201 | 300 |
| After the first's | 1 | 300 | 101 | **0** |
| After the second's | 2 | 600 | 199 | 300 |
| Each of these, with `slotsRefreshInterval` | 3 | | 300 | 300 |

## What is left

- **A client may ask other nodes than a list names.** I had assumed that none would, but ioredis drops nodes, and redis-py asks just one. That gave the 0 in the table, and [is now mostly an error](bugs/cluster-clients-find-no-keys.md).
- **A pattern with a hash tag.** Jedis sends such a `SCAN` only to the tag's owner, and redis-py sends the same bytes to all. A cluster port answers it, so Jedis misses nothing and redis-py gets repeats, which `SCAN` allows.
- When that part passes on, the heir changes its address in the list, and a client that refreshes connects to it anew.
- One node runs a cluster client's whole scan. It only gathers pages, which the owners make.

## Defaults

The port is 3000 above the client port, after `regrid dev`'s 1000 and 2000. Redis's 10000 is a likely choice for the peer port of someone who knows Redis.
A node must start after an upgrade as it did before, so it goes on if that default is taken. It also has none if `--advertise` shows that its ports are mapped. Status names such nodes once there are two.

Whether clients are sent there is a setting in the map, on from `regrid init` and off after an upgrade. A flag on each node would have cost a second round of restarts,
and a node that joins an old cluster would have had to know of its firewall.

A connection that has sent `CLUSTER ID` is one of regrid's own clients. It is shown client ports, and gets whole answers on either port, so released clients see no change.

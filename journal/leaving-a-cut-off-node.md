# Sending stock cluster clients away from a node that is cut off

## The problem

One node of five was cut off from its peers, but not from clients. With stock redis-py and node-redis, [14 to 19% of the keys kept failing](bugs/cut-off-node-keeps-cluster-clients.md). They read the slots again only when a node is dead, or says `MOVED` or a bare `CLUSTERDOWN`.

## Options

| Option | |
|---|---|
| `MOVED` | A call that is sent away can be [overtaken by the next](moved.md) as the cut heals |
| A bare `CLUSTERDOWN` | redis-py repeats a whole pipeline, with what other nodes have run |
| **Play dead on the cluster port** | It adds no behaviour that a dead node does not have, and no plain client is there |

That had been turned down, since one node is [listed by its client port](cluster-port.md), where a plain client is owed its `CLUSTERDOWN` on an open connection.

| For that node | |
|---|---|
| A third port | Every firewall would need it |
| Let its cluster port answer `DBSIZE` | Two nodes that each took themselves for the counter would double a sum |
| Guess by the IP address | One host has both kinds of client |
| **Leave its client port one slot** | The list still has exactly one address that counts, and it is still the first. Any other key of that node now finds the closed port |

## The rule

A `CLUSTERDOWN` on the cluster port starts the reads of `CLUSTER INFO`, four times a second at most. Once no slot has served for 2 s, the port takes no connection, and drains as at a stop, so that no pipeline is cut in two. What is still busy after 5 s is read no further.
Meanwhile `CLUSTER SLOTS` gives the node's slots to the next node, which forwards them. That one is also named by its client port, so a client that asks it is sent on again if a whole zone is cut off.
To refuse `CLUSTER SLOTS` would have been simpler. But in a true outage no cluster client could then be constructed, and older redis-py forgets each address that has failed.

With the tester's script, which cuts off the very node that counts, none of 100 keys fails in the end: in redis-py, in a new redis-py, and in node-redis.

## The price

- A client that goes by addresses sees one primary more than there are nodes.
- A client whose only keys at that node lie in the one slot stays with it. So do ioredis, which is shown one node, and, at the counter, clients that read `CLUSTER NODES` or `SHARDS`, as go-redis does, until their next periodic look.
- Where most nodes are really dead, cluster clients get connection errors from the rest after 2 s, and not `CLUSTERDOWN`.

# A check of many keys, the cluster port and the clients

By a model that wrote none of the code. It ran real nodes on four cores of a busy machine, with redis-cli, redis-py 7.4, ioredis 6, node-redis 6 and go-redis 9.24, our packages and the Go client.

## Found

| What | State |
|---|---|
| [With a released package, `MGET` overtook a write](bugs/released-packages-reorder-many-keys.md) | Mended by the tester, so the fix has had no second check |
| [With one cluster port taken, redis-py counted no keys](bugs/taken-port-empties-dbsize.md) | The same |
| [After a restart, two stock cluster clients find no keys](bugs/cluster-clients-find-no-keys.md) | Mended, but for two stated limits |
| After `configure --cluster-ports on`, open clients of redis-py and node-redis keep getting repeats. | A step in the changelog |
| A redis-py pipeline raises its first command's error. That can be a read's `CLUSTERDOWN`, ahead of a write's `UNKNOWN`. | In the manual |
| `async with` on a pipeline of an asyncio `RedisCluster` that has never connected raises the library's error. It has no id, since no command has been given yet. | Left |
| At the memory limit, deleting an absent key under an id gets `OOM`. Among several keys that makes a package say `UNKNOWN`, and not why. The present keys are deleted. | Left |

## Held

| Promise | How it was tried | Could the check fail? |
|---|---|---|
| Valkey's replies, and order by key | 60,000 random commands in pipelines of 150, with up to 700 keys each, against Valkey 9.1. Both protocols, both ports, with ids, and through the Python package. None differed. | Not shown |
| A delete of several keys runs once for each, and its errors are true | About 8,200 deletes of 12 keys through ten clients of the packages and bare sockets, on five nodes with three replicas, under 49 kills and freezes of one or two nodes. Half the keys were made again as soon as they were gone. 98 ran in part, and each said `UNKNOWN` and resolved rightly for every key. | A retry under a new id was caught 11 times. |
| A `Batch` is at most once and in order | 11,598 batches with 1.7 million calls, under 50 such faults. A third had a deadline of 20 ms or less. All 127,000 unknown calls were resolved, and every register was compared. | A batch without its stages gave 63 wrong answers. |
| The caller's id stays in doubt | 130 ways to call with every node dead, in Python and JavaScript: pipelines, pools, closed and lazy clients. One gave a connection error, as above. One pipeline of an ioredis `Cluster` that had ended never returned. | ed15fc2's packages gave no id in 53. |
| Waiters keep their order | Eleven waiters in three languages, for six users with few rights, with the new and the released packages. One without `+reg.get` gets `NOPERM`. | Not shown |
| The line gives no other right | 1,568 commands on others' keys and on names that look like lines, on both ports. All got `NOPERM`, and changed nothing. | Not shown |
| Each key once | 300 keys, through restarts, a kill, a freeze, a join and a removal, with TLS and passwords, in `regrid dev` and through an upgrade. All but the finds above gave 300, an error or no reply, once they had the new addresses. | ed15fc2 gave up to 900. |
| Notifications are refused | Nine clients of the packages, new and released, got the advice. So did `SSUBSCRIBE`, `PSUBSCRIBE` and `CONFIG SET`. | ed15fc2 accepted them. |
| Limits | 200 connections that never read sent `MGET`s of 15 MiB, or commands of 4 MB. Nodes of 256 MiB stayed under 160, and a light client got no error. Without a majority, 16,000 keys were answered within 0.6 s. | Not shown |
| Releases mix | ed15fc2's suite and clients passed 904 cases on new nodes. The new clients passed 940 on ed15fc2, and failed only the three with several keys. | |
| The split of `front` changed nothing | 33 scripts for earlier bugs of commands, limits and Go clients passed. | |

## Two changed tests

**`stopGrace`, from 15 s to 30 s, hides no regression.** The time from `SIGTERM` to the exit, in one run each:

| The node's one client | ed15fc2 | Now |
|---|--:|--:|
| Idle | 1.9 s | 1.9 s |
| Writes with ids | 1.2 s | 1.2 s |
| Pipelines without ids | 1.5 s | 1.5 s |
| Single writes without ids, and no pause | 21.7 s | 21.8 s |

**`way-home` is as strict as at c3c3e047.** It failed a Python package that tried its home with a caller's write, and one that never tried it. It failed a Go client that shunned its first node for good in two runs of three.
That client still falls back on the node when it has no other, which a busy machine may cause. The earlier version accepted such a write too.

## Not tried

Jedis and Lettuce; more than five nodes; cut links; mapped ports; the caller's id in go-redis and order in cluster clients' pipelines, beyond the suite's own cases; speed.

# Waiting pops took a node to twice its `--max-memory`

**Found by** two testers, which were models.

**How it showed.** 3,000 idle workers each waited with `BLPOP` on the same 500 queues. An empty node of 256 MiB took 414 to 520 MiB, and every `SET` in the cluster got `OOM`. `REG.WAIT ... TURN` did the same.

**Cause.** The room for watches was charged once for each different key. A wait makes a watcher for each of its keys, and keeps its operation, and nothing counted those.

**Fix.** A wait on several keys takes 256 bytes for each further key, and its operation's size, from the room for watches, before it makes a watcher. If its user has no such room, it gets `TRYAGAIN`. In the same scene the node then had 119 MiB.

The testers proposed to count it with the connection's other memory, as subscriptions are. That is counted after it is taken, and is taken back by closing connections. It would also let idle workers make all other clients' pipelines wait. The room for watches refuses first, and keeps a part for other users.
A wait on one key is not charged, since a connection has one wait at most.

**Cost.** Fewer such waits are taken: about 4,000 waited-for keys in each MiB of that room.

**Test.** `TestWaitsOnTheSameManyKeysCountTowardTheLimitOfWatches`, which failed before.

# A follower missed a deletion while its library connected anew

**Found by** a tester, which was a model, in go-redis. The developer's case showed it in redis-py and ioredis too.

**How it showed.** A `Receive` outlasted its context, so go-redis dropped the connection. A key was deleted before the next `Receive`, and the follower never heard of it.

**Cause.** The keys that a follower had been told of belonged to one socket.

**Fix.** They pass to the socket that replaces it. In Python they belong to the `PubSub`'s connection, and in JavaScript to the client. Go and Python also pass on deletions that may lie unread in a buffer.
go-redis does not show which `PubSub` a connection is for, so a client keeps them by pattern. Only the call stack tells a dropped connection from a closed one, and a restored subscription from a new one.

**Not chosen.** An error that go-redis takes for a reply would keep the connection at a timeout, but not at a new password or a change of the cluster.

**A wrong guess.** An ioredis cluster's subscriber has no connector of the package's, so the first fix missed it.

**Test.** `reconnected-follower` failed before in go-redis, redis-py and ioredis. In node-redis it first failed at the error that the library emits for the close, which the driver now ignores. The script passes.

**Cost.** In Go, a follower may hear of the deletion of a key that only another follower of that pattern had. A client keeps 262,144 keys for dropped connections. Once it has had more, each follower that connects anew gets an error and a `?`.

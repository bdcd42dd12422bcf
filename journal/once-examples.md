# A safe write from Java, .NET, Ruby and PHP

## The problem

These languages have no package, and their clients either send a write again or leave its outcome unknown.

| Option | Verdict |
|---|---|
| A package for each | About 3,000 lines a language. Java alone has three clients. |
| A sidecar that adds ids | A prototype doubled no write when a node froze, but 8 when it froze itself. A resend to it is a new write. |
| **A class to copy, of 40 to 80 lines** | The id is made where the retry starts. |

## What the four agree on

- **A UUIDv7, and no lane.** It needs no state, which suits PHP. The price is 45 bytes a write for the retry window. Only .NET, and Ruby from 3.3, can make one, so the others spend a few lines on it.
- **An error ends the write only at the first attempt.** `OOM` after a lost reply says nothing of the attempt that was lost, so it becomes `OutcomeUnknown`. For that to hold, the client must not resend by itself, hence redis-rb's `reconnect_attempts: 0`.
- **They stay with the node that last answered.** StackExchange.Redis takes nodes in turn for a command whose key it does not know, so one write in five would wait for a frozen one. The example uses `IServer`.
- phpredis returns `false` for errors that start with `ERR`, and throws the same class for other errors as for a broken socket. Only `getLastError` tells them apart.

## Tests

`TestOnceExamplesCountEachRideOnce` kills a node after it has run a write, freezes another with a write in its socket, and gives one write all three errors that pass. With a new id for each attempt, the Ruby example fails it.

Debian and conda-forge have neither Jedis nor StackExchange.Redis. Those two examples were checked against the clients' sources. Once, they were also compiled, by Java 17 and .NET 10, against stand-ins of a few lines, and passed the same test.
That shows their ids and their loops to be right, and nothing about the real clients.

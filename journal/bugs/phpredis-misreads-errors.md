# phpredis took errors for answers, and one call's reply for the next one's

**Found by** a tester, which was a model. Reading phpredis 5.3.7 found the last four cases.

**How it showed.**

- In an outage `get` gave false, as for an absent key, and a counter of 1000 became 1.
- In a pipeline, `UNKNOWN` for `EXEC` looked like a conflict, so a booking was charged twice. Outside one, `exec()` hung for 7 s and lost the id.
- After a timeout in `eval`, each call got the reply of the one before.
- A refused `scan` looks like the scan's end, and leaves its text on the socket.
- In a pipeline, an error of `lRange` and its like is not even noted.
- After a timeout it connects anew, and goes on with a transaction without its `WATCH`.
- Once it has found the agent gone, an object throws for the rest of its life.

**Cause.** phpredis has a reader for each kind of reply, and they treat errors in different ways. Only some ever throw.

**What I rejected.** Giving it errors that it throws, by taking `ERR` off in the agent. That mends `get`, but the readers of arrays, scans and `EXEC` throw for no code at all. phpredis 5.3 does not say who it is, either, so every library would get the bare words, at which several resend.

**Fix.** `clients/php` has a subclass that checks each call. It must be a `\Redis` for Symfony, and phpredis has no hook, so its overrides are generated by reflection. It closes the socket unless it is sure that no reply is left, and repeats the calls that set the connection up if phpredis has given it up. In a pipeline it sends `MULTI` and `EXEC` as raw commands, whose errors are read properly.
For a plain `multi()` that would lose phpredis's decoding of each step. I found no way to make phpredis keep the first line of `EXEC`'s reply. So the class adds a last step that echoes a mark, and the agent then gives an error of `EXEC` to each step (`internal/session/stepwise.go`). The mark is part of the transaction, so no reconnection can lose it. An older agent ignores it, and `exec()` then times out as before.

**Cost.** The file took 2 ms to load, without an opcode cache, and a call was no slower within the noise. One more step in each transaction. A pipeline with any error throws, and its other replies are lost. Programs must change their set-up.

**Tests.** `test/clients/php/setup_test.php`, which `test/e2e/setups_test.go` runs. The tester's three scripts build a bare `Redis`, as the manual did, and so still fail. They pass with the manual's new line in its place.

## Under phpredis 6, and the last false answers

**Found by** a second tester, which was a model. Under phpredis 6.2 the file was a fatal error. Under 5.3, a pipelined `xRange` or `xRead` and a `multi()` with `info()` gave false for an error, and a socket's path needed the port 0.

**Cause.** phpredis 6 declares return types, which an override must repeat. The list of readers that drop an error was made by reading, and was incomplete.

**Fix.** The overrides take their types by reflection, and the file refuses other versions than 5.3 and 6. Then I called each method, under both versions, with about 50 lists of arguments:

- **At a server that refuses everything**, alone and in a pipeline. That completed the list for 5.3. Under 6, `lPos` drops its error, so it is now sent as a raw command, and `getWithMeta` hides it in an array. The `sortAsc` family crashed PHP, as `sortAsc` does without the class. The arguments made no request for a few methods, such as `setBit` and `xGroup`.
- **At Valkey, beside a bare `Redis`**, with keys of each type: 28,584 comparisons under 6.2, without the blocking, geo, sorting and server commands. The file's strict types had applied to its callers' arguments, so a number as a field was a `TypeError`. And `zRandMember`'s false became an empty string, which now throws.

**Cost.** phpredis 6 does not keep to its own types, but PHP makes a subclass do so. `lPop` may not give an unserialized object, and would fail after taking it, so the class refuses `OPT_SERIALIZER` there. A queued `pexpire` or `sAddArray` cannot return the object. An agent of release 8 ignores the mark, and phpredis 6 then takes an error of `EXEC` for a conflict (by reading), so the manual asks for a current agent.

**Tests.** `setup_test.php` has new cases, which failed before. It and `libraries_test.php` pass with Debian 13's PHP 8.4 and phpredis 6.2 first in `PATH`. CI has only 5.3.

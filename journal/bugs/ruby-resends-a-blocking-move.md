# redis-rb sent a blocking move twice

**Found by** a tester, which was a model. Reading redis-rb 4.8's client found the other two cases.

**How it showed.** The agent was killed under `blmove`, and was back in 100 ms. The one call moved two jobs.
Apart from that, a blocking pop in a pipeline timed out at its bare wait, before the agent's outcome. And a caller that outlived a lost connection after `watch` had its `multi` run unguarded.

**Cause.** `Client#call_with_timeout` retries at any broken connection, whatever `reconnect_attempts` says. The agent cannot tell that resend from a new call.

**Fix.** `clients/ruby` has a subclass whose client overrides three methods. It keeps the connection of each watched key, so a caller that watches the same keys anew is not refused.

**Cost.** A blocking pop raises when the agent restarts. Programs must change their set-up.

**Tests.** `test/clients/ruby/test_setup.rb`, which `test/e2e/setups_test.go` runs. The tester's script builds a bare `Redis`, as the manual did, and so still fails. It passes with the manual's new line in its place.

## Under redis-rb 5

**Found by** a second tester, which was a model. The class loaded under redis-rb 5.3 and guarded nothing: after a restart of the agent, a transaction overwrote a rival's write. `agent_timeout` raised an `ArgumentError`.

**Cause.** redis-rb 5 has another client, which calls none of the three methods.

**Fix.** There the same guard is a middleware, which is that client's public hook. It runs once the client is connected, so no reconnection can come between it and the write. A token stands for the connection, since the client reuses its connection's object. redis-rb 5.3 resends no blocking command, and adds its timeout to a pop's wait, so the other two overrides are not needed. The file refuses to load with a version other than 4.8, or 5 from 5.3 on.

**Tests.** `test_setup.rb` passes with Debian 13's gems in `RUBYLIB`, and failed there before. So does the tester's script. CI has only 4.8, so it checks the refusal and the shared guard, and not the middleware.

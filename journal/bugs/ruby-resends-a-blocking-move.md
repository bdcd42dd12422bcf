# redis-rb sent a blocking move twice

**Found by** a tester, which was a model. Reading redis-rb 4.8's client found the other two cases.

**How it showed.** The agent was killed under `blmove`, and was back in 100 ms. The one call moved two jobs.
Apart from that, a blocking pop in a pipeline timed out at its bare wait, before the agent's outcome. And a caller that outlived a lost connection after `watch` had its `multi` run unguarded.

**Cause.** `Client#call_with_timeout` retries at any broken connection, whatever `reconnect_attempts` says. The agent cannot tell that resend from a new call.

**Fix.** `clients/ruby` has a subclass whose client overrides three methods. It keeps the connection of each watched key, so a caller that watches the same keys anew is not refused.

**Cost.** A blocking pop raises when the agent restarts. Programs must change their set-up.

**Tests.** `test/clients/ruby/test_setup.rb`, which `test/e2e/setups_test.go` runs. The tester's script builds a bare `Redis`, as the manual did, and so still fails. It passes with the manual's new line in its place.

# `ONCE id EVALSHA` went without its source

**Found by** a tester, which was a model. After a failover each such write got `UNKNOWN ... (this try got NOSCRIPT ...)`, though the script had been loaded through the package. Nothing was lost.

**Cause.** All three packages looked for a script in a command's first word only. So they did not remember `ONCE id EVAL` either.

**Fix.** They look past `ONCE id`. A node takes `EVAL` and `EVALSHA` for one command under an id, so a repeat still finds its receipt.

**Test.** `given-id-script` failed before in all ten kinds of package client. The tester's script passes.
